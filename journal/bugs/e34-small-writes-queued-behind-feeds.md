# E34: Small writes queued behind their node's feeds, and behind a backup

**How it showed.** It was suspected from the code, after [the like was found](e20-small-writes-queued-behind-a-replicas-downloads.md) for slices and parcels, and the simulation bore it out. On a slow link, a small write took 0.6 s.
It took 2.7 s while a group on its gateway's node got the feed of somebody else's bulk, and 1.9 s while that gateway read a large document for a backup.

**The cause.** Those replies shared a connection with the answers to small slices. A reply that is slow to arrive is asked for in the other zones too, so all three connections were full.

**The fix.** Feeds have a connection of their own, `Lane::Feed`. They could have gone with the downloads, but the watermark would then wait behind the copy of a replica.
The pages of a backup do go with the downloads. So do a regrouping's lists, though they have only 300 ids.

**The tests.** `a_small_write_does_not_queue_behind_its_nodes_feeds_on_a_slow_link` and `a_small_write_does_not_queue_behind_its_gateways_backup_on_a_slow_link`, in `testing/sim/tests/fairness.rs`, failed without the fix.

**What it cost.** One more connection to each document node, from a node that has groups and also a gateway or a member of the coordinator. No message has changed.

## Attacked

A tester of this fix found two more ways (`small_writes_queue_behind_results.py`). At 2 MB/s for each connection, a small write got a 504 beside a get of a document of 10 MB, and beside an update that asked for its source.
Those replies share connections with what a small write needs, and are asked for in all zones once they are late.

A gateway does not know beforehand that such a reply will be large, so the replica [now tells it to ask again](../overload/large-replies.md) on another connection.

On real processes with 2 MB/s for each connection, a small write beside a backup got a 504 before the fix and took at most 0.5 s after it, and wide rows got through while a node was frozen.
