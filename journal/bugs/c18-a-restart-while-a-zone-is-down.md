# C18: a member that restarts while a zone is down stops everything (open)

Since [seats are vacated](../repair/vacating-a-seat.md), this is left only for a restart within 30 seconds of the zone's loss.

**How it shows.** Zone c is down, and b is killed and started again. It waits to hear from c, and a alone is no majority (`testing/reproducers/consensus/zone_down_restart.py`, which is expected to fail).

**Why three members cannot cure it.** Take two histories, in which a leads at first.

1. c dies. Later b crashes, and starts again with its sound disk.
2. c is cut off from both. At the moment of that crash, the cut moves: now a is alone, and b and c meet. They elect a leader and acknowledge a write, as they must, being a majority. Then c dies, and b starts with a copy of
   its disk from the moment when the cut moved.

In both, a has had the same messages at the same times, and b starts with the same bytes. Only one disk has forgotten, so the second is within the assumptions. Whatever lets a and b go on in the first history lets them in the second, where
an acknowledged write is lost and its epoch is sealed again. So one of three things must go: that any majority serves, that a disk may be an older copy, or going on here.

**The model.** `testing/spec/src/restarting.rs` checks this in every state of three members with one write, where one disk at a time may go back to an older copy.

| A member that restarts | Outcome | Test |
| --- | --- | --- |
| hears from both peers, as now | No write is lost. Both histories above are reached, and end with the same role, term and log at a and at b. | `holds_if_a_member_hears_from_both_peers_and_one_peer_cannot_tell_it_enough` |
| trusts its disk | A write is lost. | `a_member_that_trusts_its_disk_loses_a_write` |
| trusts its disk if a peer still leads in that disk's term | A write is lost. | `a_member_that_trusts_its_disk_and_its_leader_loses_a_write` |

**What would cure a part.** Each tells the two histories apart in some cases. None was built.

| Idea | What it leaves |
| --- | --- |
| At an orderly stop, b hands its last position to a, and promises to do no more. Its next start must ask a anyway. | Crashes and power cuts, as in the reproducer. |
| While c is silent, b promises a to heed c again only with a's leave. Then a has all that b could forget. | It gives up the first of the three: in the second history b and c serve nothing until a is back. |
| The same promise, made only when c's machine refuses connections. A new process there needs a anyway. | A zone that is silent, which is how zones fail. And a firewall that rejects looks the same. |

More members would cure all of it, [at a price on every request](../repair/two-lost-disks.md#a-zone-down-and-a-member-restarted). Until then the operator tells the histories apart, with `--without-seed`, or starts c on an empty disk.
