# A test counted on a pin that kept nothing

**How it showed.** `a_restore_is_held_to_what_the_nodes_have_memory_for` failed now and then on crowded cores: deleted indexes no longer counted against a restore.

**The cause.** It held them by a point in time of another index, which keeps no index but its own, as the manual says. So they counted only until the horizon had passed them, and a slow run outlasted that.

**The fix.** The test was wrong. It now holds them by a scroll, which does keep them, and asserts what it did before.

**The test.** The same test.

**What it cost.** Nothing.
