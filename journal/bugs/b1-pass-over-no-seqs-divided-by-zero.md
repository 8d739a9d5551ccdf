# B1: A pass over no seqs divided by zero

**How it showed.** `searches_of_few_documents_with_many_edits_are_exact` panicked with the seed 7042620730772789865, while B1 was being fixed.

**The cause.** A pass over a long list is cut into ranges of seqs, which share its limit on counting. One whose own range was empty was cut into no ranges.

**The fix.** With fewer than two ranges, the pass is run whole.

**The test.** That seed is now among the test's regressions.

**What it cost.** Nothing.
