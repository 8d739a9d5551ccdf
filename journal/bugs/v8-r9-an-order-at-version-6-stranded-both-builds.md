# R9: An order at version 6 stranded both builds

An independent test of upgrades started this build on a cluster of version 6 with one dead node, and removed that node, as the log advised. The removal never ended, and the old build could no longer read its log.

## The cause

Every order is logged as `Change::OrderFor`, which came with version 7. No replica runs while a cluster is being raised, so nothing could move either.

## The fix

At version 6, the leader refuses every order before it is logged, but for the one that raises the cluster once all nodes support that. The refusal and the nodes' logs say to remove the node with the old build.
Raising the cluster without the dead node would have closed the way back while that node may still hold the only other copy of something.

A log that has such an order already stays unreadable to the old build. Such a cluster goes on once this build is started under the dead node's name, if need be with an empty disk.

The test is `a_cluster_of_version_6_logs_no_order_but_one_that_raises_it`. The fix costs nothing.
