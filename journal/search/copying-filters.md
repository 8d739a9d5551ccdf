# Filters without marks: copying their lists

> **In short.** A node keeps a bitmap of each keyword that its searches often filter on. A version never changes, so the copy never has to be
> invalidated.
>
> **Since then.** A round of probes earns a quarter of a chunk, and a copy [follows each epoch](two-round-trips.md#the-flash-sale).

**The problem.** A filter on a tag that has no [mark](cheaper-steps.md#marks) sends the driver's postings to the tag's group. At 100 million listings that made
such a search three to four times as dear, and the two tags `vintage` and `handmade` were a sixth of all work. A mark has to be there before the documents are, or they must all be
reissued. So an index could name its `common_filters`, but the user's benchmark does not, and nor would most users.

| Option | Verdict |
| --- | --- |
| Mark every keyword that is in 4% of the documents | `vintage`, at 5%, is only the 33rd commonest, and 28 of those before it are hardly ever searched. That is 48 marks with the words', at 3.3 bytes a listing each: a fifth more for the term nodes than with 15, whose memory runs out first. And it would still miss a tag at 3%. |
| Mark a keyword once searches show it hot | Kept for small indexes. At 400 million it reissues 20 to 30 million documents for each tag, which takes hours. |
| **Let each node copy the lists that it filters on most** | **Chosen.** It takes a bit for each version, 50 MB a tag on each node at 400 million, only for tags that are used, and seconds to get. |

## Why a copy needs no invalidation

A filter cache is usually tied to a segment, and dies with it. Here a version has the same seq on every node, and never gains or loses a term. So "which seqs below
*s* have this tag" has one answer for ever, except that dead versions may be left out. Two rules follow.

- A chunk of a copy ends below a posting that the fetching pass can see. Seqs grow with the epoch, so every version below that exists by then, in whichever group.
- A chunk is used only at its epoch or later. An earlier one, such as a pin's, may need a version that had died, and been merged away.

What no chunk covers is probed for as before, so there is no state in which a copy must be complete.

## When a list is copied

By a rule like Lucene's, a keyword must have been 16 of about the last thousand filters. And each chunk of 131,072 postings must be paid for with 4,096 candidates that
were probed for, as one rents skis until the rent equals the price. A pass fetches the chunk beside its probes, so there is no background task, and no round trip more.
The budget is a sixteenth of a node's memory. When that is full, a copy gives way only to one that is used twice as often.

## What it gives

`search_cost DIR 100000000 6 10000`, with a scratch switch that hid the keywords' marks, three runs side by side. Their answers had the same checksum.

| The searches with this tag: CPU in µs, and candidates moved | With a mark | With neither | With a copy |
| --- | --: | --: | --: |
| `vintage`, in 5% of the listings | 1,539; 1,149 | 5,320; 43,294 | 2,269; 891 |
| `handmade`, 8% | | 3,751; 26,944 | 2,211; 663 |
| `sale`, 30% | 2,171; 2,101 | 3,470; 25,529 | 3,011; 2,119 |
| `new`, 60%, whose copy was still being made | 1,912; 3,744 | 2,552; 16,041 | 3,321; 6,776 |

A copy is slower than a mark, since the driver's seqs must be decoded, and a very long list is dear to copy and gains least. So marks remain, for the heavy words and
for **the six commonest keywords** of a new index that names no filters. That is about 15 marks at 400 million, where there were 32.

A flash sale's tag is covered the same way, within a second or so, though the newest second of versions is always probed for.

## Left

- Words are not copied where the driver has signatures. Those do most of that work.
- A chunk keeps the bits of versions that have died since. A copy is made anew only once it has gone out of use, or has had to give way.
- Postings travel as gaps, even for a list so dense that its bitmap would be smaller.
