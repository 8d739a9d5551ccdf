# One completion killed every replica

**Who found it.** An independent test of one client's harm to others, on the released program.

**How it showed.** Six megabytes of arrays inside arrays took each replica to 1.3 GB, again at every restart.

**The cause.** A structured value pays 40 units for a byte, but `serde_json`'s tree takes some 300 bytes for an array of one element. Each input also had its own copy of its contexts.

**The fix.** The value is read into a compact tree, and inputs share their contexts. A higher price would have had to wait for version 9, and would have left a stopped cluster stopped. This keeps the prices and outcomes, and so applies at every version. The exception is the key that `serde_json` reserves: it is followed only three strings deep, and the error for a value that is no string has other words.

**The test.** `a_completion_of_arrays_inside_arrays_is_refused_within_the_memory`.

**What it cost.** A completion's tree is walked twice. That was not measured.
