# A completion's contexts passed the memory

**Who found it.** An independent test of one client's harm to others, on the released program.

**How it showed.** One suggester took its gateway past 2 GB, for a document of 7,000 inputs and 7,000 tags.

**The cause.** Each input had its own set of the contexts that fit.

**The fix.** Inputs share those sets, which are charged to the request, and a document's inputs are cut down as they are found.

**The test.** `the_inputs_of_a_completion_share_their_contexts`.

**What it cost.** Nothing.
