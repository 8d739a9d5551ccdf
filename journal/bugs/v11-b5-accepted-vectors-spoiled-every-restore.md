# One document of vectors spoiled every restore

**Who found it.** An independent test of backups.

**How it showed.** A document of 3.7 MB, in a mapping with 161 fields of vectors, was taken and could not be restored.

**The cause.** Its source was searched, and paid for, once for each of those fields. Vectors come back longer than they were sent.

**The fix.** From version 11, one pass finds them all. So the cost goes by the size of the source, which counts each number at its longest. A backup of 0.10 restores once the upgrade is finished.

**The test.** `accepted_vectors_spoil_every_restore.py`, and `one_pass_finds_what_a_pass_for_each_field_does`.

**What it cost.** Nothing. A mapping with several fields of vectors costs less.
