# Copying characters destroyed emoji

**Who found it.** An independent test of scripts, on the released program.

**How it showed.** A loop over `charAt` stored two U+FFFD for each emoji.

**The cause.** Each half of a surrogate pair was turned into UTF-8 by itself. `substring` likewise moved its cut to the edge of the pair.

**The fix.** A string with a half is kept in UTF-16, and appending joins the halves again. A method that does not support halves fails. Standing for halves by private characters was rejected, since documents may have those.

**The test.** `a_script_stores_what_opensearch_does_or_fails`, whose answers come from OpenSearch 3.9.

**What it cost.** It holds only from cluster version 9.
