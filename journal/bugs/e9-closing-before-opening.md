# E9: old replicas are closed before new ones are opened (no bug)

**The suspicion.** `replica/node/tenancy.rs` closes a node's surplus replicas one by one, and deletes them, before it looks at the next roster. New partitions and groups, which the watermark waits for, could be opened late.

**Why it breaks no promise.** Closing waits only for the disk jobs that are running. A flush or a merge is cut short at its next buffer (`store/maintain/breaks.rs`), and a large file is only unlinked, and freed later
(`platform/real/reaper.rs`). So the time does not grow with a replica's size. A node whose disk is slow at that is as slow at opening and logging, and the other two zones carry the watermark.

**What was run.** Three nodes with 20,000 documents grew to nine, which moved replicas, repartitioned and regrouped, while one client wrote without a pause. Closing a retired partition took 0.3 ms, and a group 6 ms. All 349 writes
succeeded, and the slowest took 0.35 s. That was the debug build, on four cores. Nothing was changed.

The other half of E9, a replaced machine at the fence, [was a bug](a2-recovery-from-a-replaced-machine.md).
