# A salvage obeyed a deletion that never happened

**Who found it.** An independent test of the operator's tools.

**How it showed.** A leader was cut off as it got `DELETE /archive`, and the others went on with that index. Once their disks were lost, a salvage saved none of its documents, and said nothing.

**The cause.** The end of the surviving log was applied. Only a partition's log that still had that epoch could contradict it.

**The fix.** A deletion counts if it is below the log's horizon, or a partition has logged it or a later epoch as it was sealed. Otherwise an index that the partitions still have is saved under its name, and the command says so.

**The test.** `salvage_obeys_a_deletion_that_never_happened.py`.

**What it cost.** Such an index lacks its aliases. One that was truly deleted, and that a pin has kept for as long as the logs took to be trimmed, is saved too.

**The script's trigger.** It first sent the deletion to the leader that was cut off. Since the fix of F12, a gateway reads before it changes a definition, so that leader refused it and logged nothing. Dropping only large packets did not help.
The script now parts the leader from the other members alone, and sends the deletion through another gateway, with a `timeout` that ends before the election does. It shows the defect on the build before the fix.
