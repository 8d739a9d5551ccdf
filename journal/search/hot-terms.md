# Hot terms

> **In short.** A term that overloads its shard is split from some version on. No posting moves: the older documents are written again, in a way that
> clients cannot see.
>
> **Since then.** The commonest words [are dealt out ahead](dealing-out-words.md) of any search, and a busy group
> [sheds terms](../overload/a-share-for-applying.md#evening-out-the-machines). The costs here are those of the first search.

**The problem.** With each term whole on one shard, the busiest of 240 took 3.7 to 4.2 times the mean `postings_written`.
The limit is 1.5. A term must be split while it is written and searched, stay exact at pinned epochs, and come back
together when it cools. The store made that awkward: it only appends, in order of seq, so it cannot take in old postings.

## How the postings get there

| Option | Verdict |
| --- | --- |
| **Backfill**, as first designed: copy the old postings while feeding both owners, then cut over. | Not built. The new owner needs a second table for old seqs, rows for them, and their deletes, and the cut-over is a protocol of its own. |
| **Never move anything.** New versions go to the pieces, and old ones stay at home until they are edited. | Not enough. Some listings are never edited, so a cooled term would cost its fan-out for ever. |
| **Place by seq, and reissue.** As above, and a sweeper gives the remaining documents new versions through the ordinary write path. | **Chosen.** |

A placement says where the postings of versions *from this seq on* go. It is one proposal, is true of every epoch, and
has no intermediate state for a crash to interrupt. A reissue is a write that keeps the document's `_version`, `_seq_no`
and `_epoch`, so pins, replication and collection need to know nothing of it. The only step that can lose an answer is
forgetting an old placement, and it rests on a fact that cannot become false: a fresh search found no version below that
seq with the term.

The price is that moving one posting rewrites all of its listing's, at up to 5,000 listings a second, and
fewer the longer a write takes. So it pays to
decide early: a new index is sampled every 100 ms, and in a load of a million listings most splits came in the first
second. Splitting a term that is already on 3 million listings evens out additions at once, and takes ten minutes or
more to finish. Ties between hits may also change their order when a document is reissued, as they do when it is edited.

A reissue shows in one more place: `_doc` and `_shard_doc` are the seq, so paging by them across epochs can repeat or miss a
document. Sorting by the seq that the client's write gave would hide that, but groups would have to keep it in a column. A
segment's records are all of one size, so one reissued row would add three or four bytes to each of them, and to what every search
reads. (Reasoned, not run.) Refusing only the pages that a reissue spoils needs the epoch of the page before, which `search_after` does not
carry. So paging by `_shard_doc` demands a point in time, as in OpenSearch, and what `_doc` does without one is a known limit.

## How heat is found

Counting terms while an epoch is applied would tax every edit on every replica. Instead one gateway asks one partition,
once a second, to analyze its newest 2,000 documents again. Gateways count what their own searches read.

The advice starts from shards, not terms: it takes the largest piece off each overloaded shard. That splits about 20
terms and moves a few whole, where "every term on over 2% of listings" would have split 119. Each one spared is a step
that its searches do not take. Samples fade by volume, so a lull undoes nothing. At first that was all, and an index that
was no longer written kept its splits for ever. Now half an hour with fewer samples than count for anything forgets the writes,
or the searches, though [the commonest words stay](dealing-out-words.md#what-was-built). Fading with time throughout was rejected: sending terms home reissues their documents, which for ten million
takes about that half hour, and shares would not change anyway while both terms and their mean fade alike.

## What it costs

`search_cost DIR 10000000 4 10000`, with and without `whole`, on one thread of a busy machine, once each:

| For each search | Whole | Split |
| --- | --- | --- |
| Steps | 2.4 | 3.2 |
| Bytes | 19,605 | 21,985 |
| Mean µs, without the network | 534 | 562 |

**On twelve nodes this is a pure loss**, since 60 shards share a store and the four groups were even already. Keeping a
term's pieces in its own group would have met the ratio at no cost, but only by relabelling: nothing would have moved.
Pieces therefore go to at least two groups, and to as many more as keep the term under 3% of a group's writes. With a node
for each shard, every piece has its own. The table is from before that limit, when pieces went to the idlest shards anywhere.
[The benchmarks](../../results/benchmarks.md) have the ratios. [Marks](cheaper-steps.md) have since won those steps back.

## Wrong guesses

- **That searches should be evened out as writes are.** The first rule split a term whose searches were 2.5 times a mean
  shard's. On the main job it cut the commonest word into 18 pieces and six more words besides, and set out to reissue
  most of the catalogue, to relieve machines that were not overloaded. Now the searches must also amount to half of a
  mean *group's*. With one shard to a group that is the same rule. With 60, the main job's searches split nothing.
- **That a piece could have a fixed size.** In a test with very even background load, each piece overloaded whichever shard
  took it, and was moved again and again. Pieces are now cut to the room that idle shards have.
- **That the first gateway to be *serving* should be in charge.** While a cluster started, two were, and each undid the
  other's placements. Nothing was wrong but the waste. Now it is the first that answers.
- **That pieces should be long stripes of seqs**, to keep blocks dense. A hash of each seq costs a bit or two for the
  twentieth of postings that are split, and balances every single epoch. (Reasoned, not run.)

## Left

- A scored search of a split word takes one more round, to add up its document frequency. The total could travel in the feeds.
- A candidate whose piece is in the driver's own group is still sent there in a second step.
- Heat is judged by additions. Taking a tag off in a hurry is not seen, though its removals go to its pieces while they last.
