# An upgrade fenced a source whose successor had been given up

**Who found it.** An independent test of the fixes of followers.

**How it showed.** A source of 0.10 took writes with its backup running, until its first gateway was upgraded.

**The cause.** The cure of F21 left a second file, which 0.10 passes over.

**The fix.** It is written only for a source at cluster version 11.

**The test.** `upgrade_fences_a_source_whose_successor_was_given_up.py`.

**What it cost.** Beside a source at version 10, a late planned claim only reads before it writes, which leaves a narrow window for F21.
