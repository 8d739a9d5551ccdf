# T: `cluster replace` said done, and had deleted nothing

**How it showed.** Found by a tester of the operator's tools. If a node's settings had a `dir`, it was started again on its old data (`testing/reproducers/operations/replace_keeps_a_configured_directory.py`).
If `data/NAME` was a mount point, the command failed and left the node stopped.

**The cause.** The command removed `data/NAME` itself, whatever that was and wherever the data lay.

**The fix.** It empties that directory and leaves it, so a mount point or a link stays. With a `dir` it refuses before it stops anything: the launcher never writes one, and such a path may be
relative, or shared with a copy of the cluster's directory.

**The test.** `replace_empties_the_directory_that_a_node_uses_or_says_why_not`.

**What it cost.** Nothing.

## Attacked

A tester of this fix found that it still failed on a disk's `lost+found`, unless run as root (`replace_fails_on_lost_and_found.py`). That is now passed over. `cluster remove` also left the data in a configured `dir`, and now says so.

In a later attack: a plain `replace` still works. The change for `lost+found` was only read.
