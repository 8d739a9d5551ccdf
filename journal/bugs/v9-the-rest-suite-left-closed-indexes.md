# The runner of the YAML tests left closed indexes

**Who found it.** An independent test of regressions and other routes.

**How it showed.** A test that closed an index made later ones fail, and `catch: request_timeout` crashed the runner.

**The cause.** It listed the indexes to delete by a pattern, which has passed over closed ones since the fix of M8. Its table of statuses lacked the 408 and the 503.

**The fix.** It asks for `expand_wildcards=all`, and knows both statuses.

**The test.** `rest_suite_leaves_closed_indexes.py`.

**What it cost.** Nothing.
