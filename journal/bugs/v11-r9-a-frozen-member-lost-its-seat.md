# R9: A frozen member lost its seat as soon as a lost zone

An independent test of the coordinator found it (`member_that_was_frozen_cannot_stand_in.py`). A member was frozen for five seconds, another died, and the two sound ones served nothing.

**The fix.** The machine of a frozen process takes connections, and that of a lost zone does not. So from 1.5 s of silence a member keeps trying that (`consensus/stall.rs`), and a frozen peer keeps its seat for 15 s.
A member that is asked to stop does not wait for that, and its peer follows it. No message has changed, and the models let a seat go at any time.
The tests are the script and `a_frozen_replica_keeps_its_seat_for_longer_and_stands_in_once_it_wakes`.

**What it costs.** R10's window is now 15 s beside a frozen member: one that crashes then waits until that wakes. 0.9 waited 30 s. I kept below that, since the check of promises allows a frozen zone 18 s.

**What is left.** A member that is cut off for 3 s, or whose whole machine is paused, still cannot stand in. R10 and R11 are as they were.

| Idea | Verdict |
| --- | --- |
| Other nodes as witnesses | `vacating.rs` has it. It is safe if most of three further nodes note that a survivor has given the seat back alone, and every recovery from one peer asks them. That is a coordinator of more members, whose disks all count as its own. With the members' own machines as witnesses, as in a cluster of three, it loses an entry. Not built. |
| For R10, a follower promises not to vote with the silent member for some seconds, and may recover from the leader alone within that | Safety would rest on a clock that stands still when a machine is paused. Not modelled. |
| For R11, the one survivor and the replacement record its address | The old machine's disk has the vacancy for ever. With an older disk at the survivor, the two would recover without the replacement, and the guarantees allow that for a new address. |
