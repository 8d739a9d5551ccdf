# Appending a string destroyed a list

**Who found it.** An independent test of scripts, on the released program.

**How it showed.** `tags += 'sale'` made one string of a list, and `-= 1` rounded a number above 2^63.

**The cause.** A compound assignment kept the old type only if the result was a number, and a whole number beyond a `long` was read as a double.

**The fix.** Both fail, as in OpenSearch. Such a number has its own kind of value. OpenSearch adds and compares only its low 32 bits, which is refused here and not copied.

**The test.** `a_script_stores_what_opensearch_does_or_fails`, whose answers come from OpenSearch 3.9.

**What it cost.** It holds only from cluster version 9.
