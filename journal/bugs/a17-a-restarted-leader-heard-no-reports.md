# A restarted leader heard no reports

**How it showed.** At `cdb4439c`, seeds 44 and 3000000043 of the simulation failed with "a call was not served, with only nodes {3} out of action". Writes timed out. Neither run reported lost data or a wrong answer.

**The cause** is that of [seed 164](a17-a-rolled-back-coordinator-was-silent.md#a-leader-that-the-replicas-could-not-reach). The leader restarted while some nodes' names for it led to another machine, and was elected again.
It may not seal before a majority of every set has reported, so it sealed nothing until the fault ended. In seed 3000000043, two misled term nodes were enough.

**The fix** is `c8244616`, by which such a leader steps down. Any change of timing gives a seed other faults, so a pass on a later commit proves nothing. The fix alone was therefore applied to `cdb4439c`, and the logs were compared.

| Seed | No epoch became visible for | With the fix |
| --- | --- | --- |
| 44 | 6.9 s | 1.6 s |
| 3000000043 | 9.8 s | 1.5 s |

**A pass that proved nothing.** Even with the fix alone, seed 3000000043 took another course at 50 s, 14 s before its fault. For the table, the fix's task was started only in members that started from that fault on.
The run then meets the same fault, and the same member is elected and steps down.

**Other cases.** A story that restarts the leader of nine nodes was run once for each of the 512 sets of misled nodes, each with a seed of its own. With the fix, all writes and reads through the other two zones were served.
The former leader does not win every election, so only some of those runs meet the bug.
