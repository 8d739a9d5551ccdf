# R9: A frozen member lost its seat as soon as a lost zone

An independent test of the coordinator found it (`member_that_was_frozen_cannot_stand_in.py`). A member was frozen for five seconds, another died, and the two sound ones served nothing.

**The fix, for zones of several nodes.** The machine of a frozen process takes connections, and the other nodes of its zone answer. From 1.5 s of silence a member keeps trying both (`consensus/stall.rs`), and such a peer keeps its seat for 30 s, as in 0.9.
A member that is asked to stop does not wait for that, and its peer follows it. No message has changed, and the models let a seat go at any time.
The tests are `planned_restart_beside_a_frozen_member.py` and `a_frozen_member_whose_zone_runs_keeps_its_seat_and_stands_in_once_it_wakes`.
An independent test found that the first version did nothing with TLS, since it waited for the handshake too.

**What it costs.** R10's window is 30 s beside such a member: one that crashes then waits until that wakes.

**What is left.** A member still cannot stand in after 3 s if it is cut off, or its machine is paused, or it is all that its zone has. So the script still fails. R10 and R11 are as they were.

| Idea | Verdict |
| --- | --- |
| Wait for any frozen process | Built first, and the script held. But `silent_zone_then_restart.py` then failed. It has the same five seconds and the same crash, and then starts the dead member in place of waking the frozen one. |
| Other nodes as witnesses of a stand-in | `vacating.rs` has it. It is safe if most of three further nodes note that a survivor has given the seat back alone, and every recovery from one peer asks them. That is a coordinator of more members, whose disks all count as its own. With the members' own machines as witnesses, as in a cluster of three, it loses an entry. Not built. |
| Each survivor promises not to count the silent member alone for some seconds. Within those the other recovers from it, and afterwards the silent one may stand in. | It could pass both scripts, but not a slower restart. And beside an older disk, safety would rest on a clock that stands still when a machine is paused. Not modelled. |
| For R11, the one survivor and the replacement record its address | The old machine's disk has the vacancy for ever. With an older disk at the survivor, the two would recover without the replacement, and the guarantees allow that for a new address. |
