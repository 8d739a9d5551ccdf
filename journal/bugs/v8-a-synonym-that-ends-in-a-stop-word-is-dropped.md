# A synonym that ends in a stop word is dropped

**[The rules of version 10](../features/search-boxes-as-in-lucene.md) have mended this.**

**Who found it.** An independent comparison, with `synonym` and `stop` in the analyzers of both documents and searches. Of its 450 searches, 109 differed from OpenSearch. It left no script.

**How it showed.** These are 450 searches of `testing/differential/graphs.py` for each such analyzer. Only the last comes near that number.

| Filters | Other hits | Cause |
| --- | --- | --- |
| `synonym`, `stop` | 5, and 9 with other rules | Gaps and readings that [Lucene loses](v8-a-flat-synonym-stood-for-one-word-of-several.md#what-was-left) |
| `stop`, `synonym` without stop words in its rules | 0 | |
| `stop`, a `lenient` `synonym` | 60 | The 14 shortest were all of the rule "retinol, vitamin a" |

**The cause.** Earlier filters are applied to a rule's words. Lucene refuses a gap before or between them, but never looks for one at the end. So it takes "vitamin a" for "vitamin", and "retinol" finds "vitamin c" too.
We refuse any gap, or leave that synonym out if the filter is `lenient`.

**Why it is not fixed.** To drop the last gaps takes one line, but a definition is read again by a restore, by a template and by each change of `analysis`. None of these was built:

| Option | Why not |
| --- | --- |
| Read all definitions anew | A restored index would find other documents than its original, and an older index could no longer change its `analysis`. |
| New `AnalysisRules` for new indexes | This is the right cure. It changes the formats of the catalog and of backups. |
| Add the shortened synonym to a new definition | An analyzer without `stop` that shares the filter would get it too. |

**The test.** `testing/reproducers/analysis/lenient_synonym_that_ends_in_a_stop_word_is_dropped.py` is expected to fail.
