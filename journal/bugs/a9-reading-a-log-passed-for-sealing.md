# A9: Reading a log for its cluster's name passed for sealing

**How it showed.** The simulation's seed 33 failed with "members differ about the time of epoch 95".

**The cause.** A member that has lost its identity reads its log to learn which cluster it is of, as `salvage` does, into a state that is then dropped. That goes through the uncommitted tail too,
and it reported each epoch as sealed. The next leader then sealed another epoch 95. No node acted on the first, so no promise was broken.

**The fix.** That reading reports no events. The check is unchanged, and still hears every member that applies its log.

**The test.** Seed 33, which `testing/sim/tests/seeds.rs` plays. The fix changes no timing, so it is the same run.

**What it cost.** Nothing.
