# Sums of streams were wrong

**Who found it.** An independent test of scripts, on the released program.

**How it showed.** Adding 4.99 to the sum of no doubles stored 4, and ten times 0.1 was less than 1.

**The cause.** A stream had no type, and its sum began as an `int`.

**The fix.** A stream of numbers has a type, and doubles are summed with Java's compensation. `sum` fails on any other stream.

**The test.** `a_script_stores_what_opensearch_does_or_fails`, whose answers come from OpenSearch 3.9.

**What it cost.** It holds only from cluster version 9.
