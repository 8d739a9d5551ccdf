# The log for an absent peer cost a feed its changes

It was found by an independent test of the fix that keeps ten minutes of log for an absent peer.

**How it showed.** With one node paused, its peers' logs grew until their disks counted as nearly full. In two rounds of about twelve, a peer dropped a feed's changes
before their time and that log a second later. The reader's cursor got a 410, though half of the disk was then free.

**Cause.** The log could take half of all free room, which on a small disk reaches past "nearly full". There the log and the changes gave way by the same rule, in two loops that raced.

**Fix.** The log goes once the disk is within a quarter of the log's size of being nearly full, which also keeps it clear of the reserve at which writes are refused. If the room
runs short all the same, no replica of the node drops changes or has pins refused until that log has gone and the disk has been looked at again.

**Tests.** The story `changes::the_log_for_an_absent_peer_gives_way_before_changes_do` takes the room away at five moments, and fails without the fix.
The script `log_for_an_absent_peer_costs_the_feed_its_changes.py` shows the race on real nodes, but only now and then.

**What failed.** A margin of the log's whole size left a disk of 256 MB less log than a story of `catching_up` demands.

**Cost.** A small disk keeps less log, so its peer needs a copy sooner. While such a log is kept, changes are dropped and pins refused a few seconds later than otherwise.
