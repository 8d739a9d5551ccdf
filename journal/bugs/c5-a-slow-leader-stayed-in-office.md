# C5: a leader on a bad link stayed in office

**How it showed.** With the leader 1.5 s away (`testing/reproducers/consensus/slow_leader_stops_writes.py`), or behind a link that loses large packets
(`testing/reproducers/consensus/leader_behind_a_black_hole.py`), writes through the two healthy zones took seconds or failed.

**The cause.** Followers were loyal for as long as heartbeats came, however late. Behind a black hole they still came, while the leader's replies
were stuck on another connection, behind a large one.

**The fix.** Each member times the replies to its Raft envelopes (`consensus/lag.rs`). Those wait for no disk. A follower stops listening to a peer
that takes over 200 ms, if the other peer takes part and answers four times as fast. If both followers do so, they elect one of themselves, as
if the leader had died, and they refuse its candidacy for the same reason. So nothing happens where all links are slow, as on a busy machine, where only
disks are, or where there is no majority without the slow leader. Stepping down when commits are late would have caused elections in all three cases.

**The tests.** `a_leader_behind_a_slow_link_is_replaced_for_good`, and on a whole cluster `a_leader_that_is_slow_but_never_silent_is_replaced`, at 130 and 220 ms each way.
Against needless elections: `a_slow_follower_or_a_network_that_is_slow_for_all_causes_no_election` and `a_slow_leader_stays_while_there_is_no_majority_without_it`.

**What it cost.** The longest write in the black hole's reproducer now took 0.8 s. A follower whose link to the leader alone is bad falls behind with the log while that lasts.
No format or message has changed, but both followers need this build.

## Attacked

Three nodes of 1G shared four cores with 24 busy loops and 90 clients for 35 s. A third of the requests were shed, and there was no election.
What is timed is a round trip, so a link that is slow in one direction counts too. Random loss was not tried.
