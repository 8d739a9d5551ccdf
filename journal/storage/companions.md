# How a posting comes to know its title's other words

> **In short.** Feeds spell out each short text, memtables keep those bytes, and a flush numbers the words. Each replica judges for itself which words are
> commoner, by bands that only narrow. The vocabulary lives in the segments. Searches that send no candidate went from 38% to 90%, and **an edit became dearer.**

**The problem.** A [covering list](covering-lists.md) needs each posting's commoner words. The prototype had a table of ranks that was known beforehand and never changed. A real
collection starts empty, drifts, and is seen by each group only in part. And a word that a list leaves out must never be taken for absent.

## Where the numbers live

| Option | Verdict |
| --- | --- |
| One table for the cluster, in the catalog | A million words would travel with epochs. Not built. |
| Spellings in the lists | About 7 bytes a feature in place of 2, and it still needs a judgement of who is commoner. Not built. |
| Every row keeps its words, and merges choose anew | No history is needed, but at 13 groups a title is in nearly 9 rows: some 220 bytes a listing. Not built. |
| A file for each table, in the checkpoint | It is up to 20 MB at each flush, and pins, copies and scrubs would each have to learn of it. Not built. |
| **Each segment holds what its flushes changed, and merges fold that** | **Chosen.** It commits, is copied and is scrubbed with its segment. A start replays it. |

A memtable does not intern the words. Applying an epoch only copies them, which took 0.3 µs an edit, and rows that die young are never numbered. Its test is exact for every word,
so memtables keep their signatures, to spare most of those reads.

A word gets its number at first sight until half of the room is taken, which is about a million words at 8 GB. Until then, a word that has none is known to be absent.
Later a word must have been seen 8 times lately, and twice as often each time that the room left halves. The benchmark has about one word in every title that never comes again,
so a fixed limit would have left no room for a word that comes into fashion.

## Who covers whom

The plan was a class for each word, with a history by seq. But in a growing index every estimate changes all the time, and forgetting any of the history loses coverage.
So a word has a *band* of classes, and covers those whose bands reach up to its own. A narrower band asks for fewer words than were written, so narrowing needs no history.
Only a word that leaves its band begins an era, and it keeps six.

`search_cost`, one group of 13 at 2 million listings, with 22% garbage:

| Bands | Bytes of features a listing | Searches that send no candidate |
| --- | --: | --: |
| From the rows whose id is in the group; 3 standard deviations, a slack of 1.25, rounded outwards | 337 | 89.9% |
| **From all rows; 2 deviations, 1.15; the first words numbered commonest first** | **240** | **89.8%** |

Those changes were timed only together. A model gave the numbering 8% of the bytes, and each factor of 1.5 in a band's width 10 bytes. With exact ranks and no garbage it gave 123 bytes.

**A wrong guess** was that only the rows whose id is here are a fair sample. They are, but a thirteenth of the rows leaves most words in doubt for tens of millions of versions. A group has every
row of its own words, and those are the only ones whose lower bound it needs. For the others, its rows are nearly fair. That also spared the id's group its copy of the text.

A category's list is a host too, so the rarest list answers whether it is a word's or a category's. That is 11 of the 240 bytes.

## What it costs an edit

`edit_cost`, four groups, side by side on an overloaded machine. These rows are from before lists had features, so that the feeds can be seen alone.

| Feeds | Partitions, µs | Groups, µs | Bytes |
| --- | --: | --: | --: |
| Version 7 | 27.8 | 9.8 | 412 |
| **With companions** | **28.7** | **10.1** | **801** |
| And with their terms unsorted | 24.3 | 12.5 | 1,104 |

**Unsorted feeds lost.** Sorting, encoding and decoding are 13% of an edit, but the memtable then looks up every mention of a term, and half of the gain goes. The other 2 µs are bought with 300 bytes that are
sent, logged and held for seven seconds, and memory is what [limits the rate of writes](../../docs/overload.md). [The patch](../writes/unsorted-feeds.patch) applies to `243b89bd`.
At 13 groups a feed is 1,600 bytes an edit.

With flushes and merges, at 300,000 listings and 700,000 edits, again side by side:

| µs | An edit | Of that, flushes and merges | Loading a listing |
| --- | --: | --: | --: |
| Version 7 | 37.6 | 7.0 | 32.7 |
| Covering lists | 48.7 | 18.4 | 50.6 |
| **And with words counted without a branch, and hosts prefetched** | **47.1** | **16.4** | **47.9** |

**So an edit is a quarter dearer, and a load nearly a half, where neither was to get dearer.** About a third of that is numbering: each group looks up all 13 words of each of its rows, and a rare word
takes two cache misses. At 10 ns a word, which prefetching should allow, four groups would need 0.5 µs.

## Filtered tags

Lists have a plane for each [mark](../search/copying-filters.md), so a tag is covered once it has one. A tag in 5% of the listings is not guessed to be a filter, and once nodes have copied its list, it no longer shows as work.
So gateways now count the searches that name each keyword. At 100 million listings a mark saved such a search 730 µs, and reissuing 5 million documents takes about 750 s. A keyword therefore earns its mark after a million searches, or
in proportion to its share, as one rents skis until the rent equals the price. At the peak that is a quarter of an hour. **This rule has only a unit test, and its figures are from before covering lists.**

## Converting

Groups lack the words of old documents, so those are reissued, with the loop that fills new groups. The coordinator keeps one seq for each index, which the gateway advances every five seconds.
Six nodes of `b2e1ba4` with 300,000 listings, on four shared cores, converted in 50 s, under 200 searches and 500 edits a second and a pin of 40 s. No request failed, and all 3,160 answers
that were compared were exact. Their disks held 1.05 GB before, 1.75 at the most that was seen, and 1.22 after. At that pace 10 million take half an hour, **which was not run.**

## Left

- A word that is *rarer* than the driver, as under `must_not`, is not covered, and no longer has a signature to spare most probes. The same goes for a word that was rare when a posting was written.
- Lists take their columns in the mapping's order, and not by the searches seen.
