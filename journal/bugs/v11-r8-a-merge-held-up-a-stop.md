# R8: A merge held up a node's stop, and its next start failed

**Found by** an independent test of restarts. A node that was signalled during a merge, while other programs kept its cores busy, lingered for 20 s or more with its directory locked. Its successor gave up after 2 s. K43 had suspected this.

**The cause.** A merge's thread has the policy `SCHED_IDLE`, and gets a thousandth of a core that four others want. So it is the last thread to end, and the last has to free all memory and close all files.

**The fix** is in `platform/real/ending.rs`.

- A node that stops gives its threads their priority back. That takes root or `RLIMIT_NICE`, which the systemd unit now grants.
- Without that right, it ends by executing its own program, which only prints its version to nobody. The kernel ends the other threads for that, and the caller does the freeing at its own priority. The merge's thread needs a core only once more.
- A start waits for as long as the holder of its directory's lock is seen to be ending, and gives its threads their priority back if it may. That covers a SIGKILL. Beside a holder that goes on, it still fails after 2 s.

**The test** is `node_that_stops_in_a_merge_on_busy_cores_cannot_start_again.py`. With four rivals on its one core, the old process now ends 0.6 to 1.0 s after a SIGINT, and within 2 s of a SIGKILL. Without the right, it ends 4 to 7 s after a SIGINT.

**Why the policy stays.** With niced merges [the rig's p99 was 290 ms, against 47](../request-path/the-rig-and-the-tail.md#does-the-rig-show-the-problem), and 9% of the searches were refused beside a frozen node, against 0.06%.
A niced merge could give way at its breaks, but those are milliseconds apart. That was not built.

**What is left.** After a SIGKILL, a node without the right still lingers while programs of its own scheduling group want all of its cores. That took 37 s and more, and its successor waited. `killed_node_without_a_privilege_lingers_on_busy_cores.py` shows it, and is expected to fail.
