# A gateway that was cut off from the replicas kept its task

**How it showed.** An independent check of recorded requests cut a gateway off from the data nodes, but not from the coordinator. Its update by a query stood still for ten minutes, and failed half done: `half_cut_gateway_keeps_its_task.py`.

**The cause.** The heartbeat renewed the lease whatever became of the steps.

**The fix.** While any kind of job stands still, its gateway asks the replicas every few seconds, and renews the lease only if a majority of each set answers. No gateway resumes a job without the same answer. A limit on the time of a step would have handed a sound but long one round for ever.

**The test.** `a_gateway_that_is_cut_off_from_the_replicas_leaves_its_task_to_another`.

**What it cost.** A small call to each data node every three seconds, for each task that waits or takes a long step.
