# E38: A document with very many keywords was spelt out for each term that found it

**How it showed.** Seen once by a tester of restores: 200 `terms` with a `sum`, on a document of 350,000 keywords, got a 503 after 20 s. It needs no outgrown document. With 100,000 keywords and four groups, 1,000 terms did the same.

**The cause.** To count each match once, a pass tests its candidates for the terms of the earlier passes. That test looks up the wanted keywords or the rows' own, whichever are fewer, but it took a row for one keyword.
So it decoded all of the document's, once for each of the driver's terms and each earlier pass, and went on after the first of those had ruled the document out.

**The fix.** It counts the rows' keywords before it chooses, and a condition is not tested further once no candidate is left.

| On four cores | Before, a release build | After, a debug build |
| --- | --- | --- |
| 200 terms, 350,000 keywords | 18 s, or a 503 | 0.6 s |
| 1,000 terms, 100,000 keywords | A 503 after 20 s | 0.8 s |
| 5,000 terms, 100,000 keywords | A 503 after 20 s | 5.3 s |

**The test.** `a_document_with_very_many_keywords_is_not_spelt_out_for_each_term_that_finds_it` failed without the fix.

**What it cost.** Where there are fewer candidates than wanted keywords, a field with several values is read once more. The work still grows with the terms times the document's keywords, until the search's `timeout`.
