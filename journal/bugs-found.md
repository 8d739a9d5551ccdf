# Bugs found, and what found them

## By the simulation

All four were in its first 1,000 seeds. A seed names a run of one commit only, so none is given here.

**One cut link left a gateway without a majority** (4 seeds in 1,000). A member of the coordinator gave its watermark
only together with a catalog that covered it. Cut the link between the leader and one follower, and that follower falls
behind with the log for good, since the third member keeps the leader in office. A gateway beside it could reach two
members and get an answer from only one: its writes timed out and its reads went stale, with a single node at fault.
Found by the availability check. Now a member answers at once and says how far its catalog reaches, and the gateway
takes the catalog from whichever is ahead. Test: `a_member_that_cannot_hear_the_leader_still_makes_a_majority`.

**A pin expired right after it had been used** (16 in 1,000). The renewal was sent in the background and the search was
answered regardless, so one that arrived late or never left the client with a promise that nobody had recorded. Found by
the check that a pin lives for its keep-alive after each answered use. Now the search is answered only once its renewal
is granted. A renewal makes no epoch, so pins can be read while writes are stalled, and a pin in steady use is renewed
ahead of need. The price: the first search under an idle pin waits for the coordinator to have a leader.

**A stale view said that an index did not exist** (1 in 1,000). A cut-off gateway answered a read with `min_epoch` from
a snapshot before the index was created. A stale answer is marked, but an error cannot be, so the client saw a plain 404
after an acknowledged creation. Found by the check that every error has a reason. It is now a 503.

**Staged slices stayed on disk for ever** (2 in 1,000). A partition trimmed its staging log only after an append, so
when writes to it ceased, the last ones were never removed. Found by the check for leftovers after healing. It now also
trims while idle.

**A mistake in the checker** (2 in 1,000). It counted a gateway as on the minority side if at every moment of a call
*some* two members were out of its reach. When cuts take turns, the gateway hears from one member and later from
another, which is a majority, and its fresh answer was right. The check now requires the same two links to stay cut.

## On separate machines

The runs are in [docs/separate-machines.md](../docs/separate-machines.md).

**A zone that was cut off gave no stale answers** (one or both gateways, in 2 of 11 cuts). The watermark needs two
replicas of three, so a gateway often knows an epoch that its own zone does not hold yet. Cut off at that moment, it
waited for that epoch until the request timed out. No answer was wrong, so the referee passed the run; it was found by
counting each gateway's stale answers. Now a gateway keeps its views of the last five seconds, and once cut off asks the
nodes in reach what they hold. Test: `a_zone_that_was_behind_when_it_was_cut_off_answers_from_what_it_holds`.

**Searches stopped for 401 ms when the leader's zone went mute.** By the code, this is the first bug above in another
form: a follower that had missed the last commit gave no watermark until there was a new leader. That build predates the
fix, and the five later cuts of the leader's zone did not show it.
