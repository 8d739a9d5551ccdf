# Catching up without slowing searches

**The problem.** With six nodes on one 8-core machine, the fault table's row `older-disk-leader` had a search p99 of 67 ms,
where 50 are allowed. A CPU sampler showed the cores 75% busy before the fault, and the returning node taking two or three of
them to replay its logs. That cluster had passed before. Since then each of its nodes holds four replicas and not two, so that
it can grow, and the sweep of the load's hot terms is still running when the first row starts.

| Option | What came of it |
| --- | --- |
| Replay at a lower priority | Not built. Where each node has its own scheduling group, a priority counts only within the node. |
| A node's replicas take turns while far behind, for up to 15 s (`replica/stragglers.rs`), and the sweep slows when writes do | A lower p99 in 14 of 16 pairs of runs: for that row 57, 69, 77 and 110 ms before, and 55, 51, 91 and 53 after. Recovery takes about twice as long. **Kept.** |
| Fewer epochs at a moderate load: 6.4 ms apart there, not 3 | Not compared in pairs. Without the turns, the row had 105 ms. Kept, for the syncs that it saves. |

**None of this met the limit in those runs,** and with both changes six rows missed it, which is the most of any build. Those six
pass on 32 idle threads. [The results](../docs/fault-results.md) have every build. The next things to try are a
pace that follows the machine's idle time, and one sync for all the replicas of a node.

**A wrong turn.** The turns were removed in `115f92d`, on the strength of the first two pairs, and restored in `9b2eaa2`
once the rest were in. That first commit's subject is wrong.
