# A paused restore overwrote later scripts

**How it showed.** An independent test of backups found it. A gateway woke up after its restore had ended, and replaced a script that had been acknowledged since.

**The cause.** Only a step's documents had a key of that step.

**The fix.** Every change that a restore makes to the catalog now carries one, as `KeyUse::UnlessClaimed`, which coordinators of version 8 already refuse once the step is over. That alone would let the successor repeat a write over a client's.
So each step stores one template or script, and only if it is still what the step before saw.

**The test.** `a_paused_restore_and_its_successor_undo_no_script_that_a_client_has_stored`.

**The cost.** One more epoch for each template and script.
