# `migrate` waited for a node that had been removed

**Who found it.** An independent test of the operator's tools.

**How it showed.** It waited in silence after `nodes remove`.

**The cause.** It wanted every node of the launcher's file to serve.

**The fix.** In the old cluster, it waits only for those that the status lists.

**The test.** `migrate_waits_for_a_node_that_was_removed.py`.

**What it cost.** Nothing.
