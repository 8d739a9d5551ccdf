# Entries that a script moved were lost

**Who found it.** An independent test of scripts, on the released program.

**How it showed.** An update that renamed or moved the entries of an object got a 200, and the entries were gone.

**The cause.** Removing an entry overwrote its key with a mark, and an entry that the script still held then gave that mark as its key.

**The fix.** A map keeps the keys of removed entries. Some 200 questions to OpenSearch showed more of the kind, which are mended too. `subList` is a view. Streams are lazy. Loops and lambdas see replaced elements, and fail if their collection gains or loses one. `===` fails where only the identity of Java's objects would decide. A lambda cannot assign to an outer variable.

Epochs of version 8 keep their results, prices and words, by a flag and by `version_8.rs`. A frozen copy of the whole interpreter would have been simpler to trust, but would have doubled it. Instead, 600,000 generated scripts were run through the old interpreter and through the new one at version 8, and no result or price differed.

**The test.** `a_script_stores_what_opensearch_does_or_fails`, whose answers come from OpenSearch 3.9.

**What it cost.** It holds only from cluster version 9. Some scripts that OpenSearch refuses are now refused here too.
