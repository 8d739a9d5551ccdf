# A13: A command's order or write went to another cluster

**How it showed.** `epochal nodes set --url A,B` changed the policy of another cluster, which had the second address, when the first gave a 503. `nodes remove` and `nodes finish-upgrade` send their orders
in the same way. And a gateway that had just started took a write with another cluster's `Epochal-Cluster`, and applied it once it had joined.

**The cause.** Only `--dir` and the long jobs said which cluster they meant. And a gateway that did not know its cluster yet let every request in, to wait.

**The fix.** Those commands keep to the cluster that answers first, as `import` does. A gateway that has yet to join refuses such a request with a 503, unless it is a `GET`,
which is checked again before its answer leaves.

**The tests.** `an_order_that_one_cluster_has_not_taken_is_not_given_to_another` and `a_gateway_that_has_yet_to_join_does_not_take_a_write_for_another_cluster_along`. Both failed before.

**What it cost.** One more request for each order.

## Attacked

With a gateway that had joined no cluster first in `--url`, and two clusters after it, `import` put 67 of 100 documents into one of them, and reported success.
Such a gateway now counts as down, and if no other answers, the command waits for it: an order for 6 s, and a long job for 4 minutes.
`a_job_keeps_to_one_cluster_though_its_first_gateway_has_joined_none` failed before. A gateway of `de33e19` names no cluster, so a command that it answers first keeps to none.
`backup`, `restore`, `import --from` and `nodes set` work through one.
