# A reindex made a destination that it wrote nothing to

**How it showed.** An independent test of clients got a 400 for a failing script, and was left with an empty index. So was a script that sent every document elsewhere: `refused_reindex_leaves_its_destination.py`.

**The cause.** The destination was made as soon as there was a match.

**The fix.** From cluster version 9, a copy with a script makes it for the first page that has a write for it, and names it in a cursor before writing. A gateway of the last release would take a cursor without a destination for one that writes to its source, so this waits for the upgrade.

**The test.** `a_reindex_makes_its_destination_only_if_its_script_writes_there`.

**What it cost.** That page is read twice.
