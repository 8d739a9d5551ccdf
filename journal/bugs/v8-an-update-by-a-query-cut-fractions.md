# `_update_by_query` cut the fractions of a new field

**How it showed.** An independent test of the fix for M11 had an update by a query bring a field with the values 10 and 2.5. The field became a `long`, and their sum 12.

**The cause.** Only copies [looked ahead for fractions](v8-m11-reindex-still-cut-fractions.md), though the client of an update has no more say in which document comes first.

**The fix.** An update by a query looks ahead in the same way.

**The test.** `an_update_by_a_query_keeps_the_fractions_of_a_new_field`, with a script and without.

**What it cost.** A request that would map a whole number reads its matches twice, and runs its script twice.
