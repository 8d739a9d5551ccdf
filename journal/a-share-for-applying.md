# A share for applying, and refusing only what must be refused

**The problem.** At 400 million listings and 10,000 searches a second, one group's three machines were full while the rest were half
idle, and no edit was acknowledged for 20 s. The watermark needs two replicas of every group, so one hot group stops all writes.

**Why.** Every step was a task of the runtime, and applying an epoch is a chain of a dozen tasks: the feed's reply, the log, the report.
Each link waited behind all the steps that were ready. Nothing bounded those but the gateways' 96 reads each, and a gateway could only refuse
*all* searches alike, since it knew nothing of groups.

Now steps wait in a line of the node's own (`replica/group/scheduler.rs`), which declines them when it is long.
