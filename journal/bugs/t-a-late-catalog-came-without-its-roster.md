# T: A late catalog came without its roster

**How it showed.** Found by a tester of the core, by reading. It has not been seen in a cluster.

**The cause.** A round goes on until some member has told of the catalog up to its epoch. A call that fetches the catalog may outlive its round, and its answer then counted for that,
but its roster was dropped. So a gateway could read an epoch without knowing that new partitions own it. The old ones go on applying empty epochs, and would answer with what they last had.

It takes a majority whose members answer with a watermark past the switch, and have yet to apply the switch. A write to the new partitions is proposed only after the switch
is committed, so one of them would have to be just between acknowledging that write and applying what came before. A speculative read needs only one member that is behind, and a slow answer from another.

**The fix.** `Heard::learn_catalog` learns the answer's roster before it raises `sealed`.

**The test.** `an_answer_that_outlives_its_round_brings_the_roster_with_the_catalog` plays the three members. Without the fix, the gateway takes the old partitions for the owners.

**What it cost.** Nothing.

## Attacked

Only read, and no fault was seen. Its race was not tried on real processes.
