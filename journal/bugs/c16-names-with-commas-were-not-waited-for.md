# C16: Names with commas were not waited for

**How it showed.** `epochal nodes remove a2,b2` exited with 0 while a2 still held replicas (`testing/reproducers/operations/remove_with_commas_is_done_early.py`).

**The cause.** The gateway split the names, but the command waited for a node called `a2,b2`, and found none.

**The fix.** Every command that takes several names splits them at commas. They are escaped in the URL, so a `?` or a `%` cannot make the order name another node than is waited for.

**The test.** `nodes_that_are_named_with_commas_are_each_waited_for`.

**What it cost.** Nothing.

## Attacked

The change was read, and nothing was found.
