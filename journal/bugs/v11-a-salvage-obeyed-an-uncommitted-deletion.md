# A salvage obeyed a deletion that never happened

**Who found it.** An independent test of the operator's tools.

**How it showed.** A leader was cut off as it got `DELETE /archive`, and the others went on with that index. Once their disks were lost, a salvage saved none of its documents, and said nothing.

**The cause.** The end of the surviving log was applied. Only a partition's log that still had that epoch could contradict it.

**The fix.** A deletion counts if it is below the log's horizon, or a partition has logged it or a later epoch as it was sealed. Otherwise an index that the partitions still have is saved under its name, and the command says so.

**The test.** `salvage_obeys_a_deletion_that_never_happened.py`.

**What it cost.** Such an index lacks its aliases. One that was truly deleted, and that a pin has kept for as long as the logs took to be trimmed, is saved too.

**The script no longer reaches its trigger,** and ends as having gone wrong. It held just after this fix. Since the fix of F12, a gateway reads before it changes a definition, so a leader that is cut off refuses the deletion with a 503 and logs nothing. The cut would have to fall between that read and the proposal. Dropping only large packets, with a large alias in the same change, did not get the entry into the log either, for a reason that was not found.
