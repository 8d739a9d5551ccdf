# Dates lost their microseconds

**Who found it.** An independent test of scripts, on the released program.

**How it showed.** A guard for newer events passed over one that was newer by less than a millisecond, and printed times were cut short.

**The cause.** A date was a number of milliseconds, with one way to print it.

**The fix.** A date has nanoseconds and its class in Java, which decides how it is parsed, printed and compared.

**The test.** `a_script_stores_what_opensearch_does_or_fails`, whose answers come from OpenSearch 3.9.

**What it cost.** It holds only from cluster version 9.
