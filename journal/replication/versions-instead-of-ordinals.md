# Name versions, not documents

> **In short.** Every write makes a new version of its document, and the version's number is what a posting list holds. Documents have no numbers of
> their own.
>
> **Since then.** Segments that span more than 2^32 versions [can be merged](../storage/version-pileup.md#rows-that-are-never-edited).

**The problem.** The starting design gave each listing a 32-bit ordinal, and each posting a birth and a death epoch.
Working through it showed three costs before any code was written. An edit must find and mark each of about 47 old
postings. Ordinals run out within a month at the peak unless they are reused, and reuse must wait for pins. And a
posting list in ordinal order takes inserts everywhere, so every merge is a real sort.

**Options.** These were reasoned about, not built, so there are no figures for the first two.

| | An edit costs a group | Probing another group takes | Merging |
| --- | --- | --- | --- |
| Stable ordinals; postings with epochs; only changed terms are written | about 15 changes to existing lists; a price edit costs one row | a sorted intersection | interleaves; block bounds go stale when a value changes |
| Rows numbered within each segment, as in Lucene | one kill and about 12 appends | a lookup for each candidate, from ordinal to segment and row | renumbers |
| **One number for each version, the same on every node** | one kill and about 12 appends | a sorted intersection | concatenates |

(With 4 groups a zone. On the main job's mix of edits, writing only the changed terms comes to about 60 changes an
edit, against 47 appends and 4 kills, so it is no saving there.)

**The choice.** The coordinator already sees how many writes each partition has in an epoch, so it hands out ranges of
a 64-bit counter as it seals. That `Seq` is the posting, the document's address and OpenSearch's `_seq_no`. It grows
with the epoch, so "born by epoch E" is one comparison, lists only ever grow at their end, and a segment covers one
range. A row never changes, so its block bounds stay true. Nothing is reused, so nothing waits for pins.

Documents turned out to fit the same store: a row whose one term is the id. That saved a second storage engine, and
one (`fjall` was the candidate) that could not have run on the simulated disk.

**What it costs.** A price edit rewrites all of a listing's postings. Lists have gaps where dead versions were, which
costs about a bit a posting for each doubling of churn. A segment spans at most 2^32 versions, 20 hours at the peak, so
listings that are never edited would have left one small segment for each such span.
