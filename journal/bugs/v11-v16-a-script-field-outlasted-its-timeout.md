# V16: a function of vectors in a script field outlasted its timeout

**Who found it.** An independent test of vectors.

**How it showed.** One search with a `timeout` of 3 s took 45.

**The cause.** Each call scanned the whole source for the vector, and paid only for its dimensions.

**The fix.** It is [that of V15](v11-v15-a-vector-script-froze-its-gateway.md). A script may still name thousands of fields, so each scan looks at the deadline first. To charge the script for the scan would have refused sound scripts on long documents.

**The test.** `vector_function_in_a_script_field_outlasts_the_timeout.py`.

**What it cost.** Nothing that was measured.
