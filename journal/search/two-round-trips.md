# A search in two round trips

> **In short.** Scored searches presume their weights, gateways share the lengths of lists, and the copy of a filter follows each epoch. With warm caches, 89% of the main job's searches then take
> one step and the fetch, against 68%, and 99.6% at most four trips. That is at 40 million listings. A cluster at 400 million had 88.4% within two, and 98.9% within four.
> **Tags of a topic keep it below nine in ten, and a search's CPU did not fall.**

**The problem.** Between machines each round trip in a row added about 20 ms to the p99, and four in five slow searches had probed. A flash sale refused a fifth of the searches.

**The instrument** is `round_trips` in a profile, the histogram `epochal_search_round_trips`, and the columns `two%` and `four%` of `search_cost`. Its first form counted two steps as in a row if the gateway's own node answered the first on the spot.
On six nodes that made a fifth of the scored searches look a trip longer. Such a step now stands back until its siblings have begun.

| Cause of a further trip | Of the main job's searches | What was done |
| --- | --: | --- |
| The exact statistics of a score of several words, or of a split one | 21% | Presumed weights |
| A topic's tag | 9% | Little: see below |
| A common tag without a mark, for its newest versions | 2% | The copy follows each epoch |
| A length that this gateway has not seen | Not counted. `search_cost` knows them all. | Shared lengths |
| A long pass that is cut into ranges | Hardly any at 40 million. About 5% at 400, by reckoning. | Nothing |
| A second stage of a scored union | Under 1% | Nothing |

## Statistics

| Option | Verdict |
| --- | --- |
| Feeds bring every group the frequencies of all words | A changed title would add some 24 counts to each group's feed, which has about 7 postings of it today, and every dictionary would get every word. Not built. |
| The same for the 1,536 common words | Shoppers search for some 250,000 words of topics. Not built. |
| A cache of exact counts for each epoch | A gateway has 50 searches in an epoch, so it would never hit. |
| Statistics of a slightly older epoch | Scores would no longer be those of the epoch. |
| Run the pass with recalled weights and a deeper page, and check the last hit | Thousands of matches tie at the page's edge, so the check would fail about every other time. |
| Prove from the weights alone that no other frequencies and length could overtake | Three words have some 30,000 such classes, and one is always near enough. |
| **Presume the weights, keep every class within a slack, and score anew at the gateway** | **Built** (`search/gateway/presumed.rs`, `search/group/collect/contenders.rs`) |

Members of a class tie under any weights, so a pass keeps only the newest pageful of each. It cannot skip such ties by whole blocks, as it does with true weights, so it gives up after 32,768 and is run again.

`search_cost --listings 40000000 --searches 4000 --tight` measured one group of 13, with 150 categories in place of 2,000, which makes a topic's lists about as long as at 200 million. Each row ran once on a crowded machine, where CPU times vary by a tenth.

| | Two trips | Up to three | Up to four | All words, scored: µs | A topic's tag: µs |
| --- | --: | --: | --: | --: | --: |
| Without presuming | 67.8% | 95.0% | 98.5% | 602 | 1,196 |
| **With it** | **88.7%** | **96.5%** | **99.6%** | 560 | 1,087 |
| That, and a tag's first round also nominates 16 for each hit | 88.7% | 96.6% | 99.9% | 593 | 1,364 |
| That, with a first sample for a match rate of 0.3 in place of 0.55 | 88.7% | 97.8% | 99.9% | 604 | 1,297 |

A search without matches now asks for its statistics too, which it did not. In `costs --test counts`, a search went from 271 allocations to 284, and from 976 bytes between nodes to 1,017, over these and other changes of the same days. Scores with functions, phrases or synonyms, and pages after `search_after`, still wait for theirs.

**Wrong guess:** that one slack would do. In a small index, a word of 50 documents changes by more than 3% between two searches, and one scored search in thirty was run twice. So the slack grows as the rarest word's length falls, and a pass that does not fill its page needs none.

## Lengths

Each of 36 gateways learnt a word's length by being declined. Now they tell one of their number what is new, twice a second, and hear everybody's (`gateway/lengths.rs`). The table also keeps counts to three digits, where it had one byte,
and long lists push out short ones and not the reverse. **What sharing gains by itself was not measured.**

| Not chosen | Why |
| --- | --- |
| Groups send a table of all their long lists | It takes a walk through millions of words in each segment, most of which nobody searches for. |
| Gossip among all gateways | Each would hear everything from each. |
| Send the pass to every word's group, and let the one whose list covers the others run it | It gives no weights, and often two would run. |

## The flash sale

A node had a copy of the tag's list within a second. But its newest end was fetched only after 4,096 more candidates had been probed for, so nearly every search still probed for a few. And each tested all of its driver's old postings, none of which could have the tag.

- Any round now brings a copy that has caught up to the present epoch. A node so asks the tag's group about once an epoch, however many searches there are.
- A segment in which the copy of a required list has nothing is left out, and a sparse copy leads the scan.
- A filter that is in a sixteenth of a gateway's searches no longer drives. While the tag's list was short, every search for a common word went to its one group.

Six nodes with 200,000 listings took 1,000 searches a second, 60% of them with the sale's tag, beside 1,400 edits. Some 200 further searches with the tag were profiled in 20 s, once for each build, on an overloaded machine.
The last of the three changes was not yet in. 200 answers of each run were compared with the oracle, and were right.

| From the fifth second on, by five seconds | Before | After |
| --- | --: | --: |
| Searches that probed | 65 to 78% | 18 to 32% |
| Candidates that a search moved | 15 to 73 | 1 |
| Postings that it scanned | 1,600 to 6,000 | 270 to 760 |

**So probes are not gone.** The first search of an epoch that meets a new version still takes a round, and so do those that come before its answer. A node had only about five such searches in an epoch there. At the peak it has 13,
and an epoch is a far smaller share of the listings. The tag was also split over some 19 shards, so that each such round goes to most groups.

A mark that holds only from some seq on, beside a copy for the older versions, would spare even the first search of each epoch. It needs a proposal, a rule for feeds and bits that are never used again, so it was not built.

## A topic's tag

Its filter needs the lists of two groups, so it takes a third trip unless one has a copy. The tags that are searched hold about seven postings for each listing, and are searched in proportion to their lengths. So a cache hits as often as the share of them that it holds, which is a tenth.
To cover them as categories are covered would add over half to the lists.

A bolder first round moved one search in a hundred from four trips to three, for a fifth more of these searches' CPU, since a ranking scan that comes before the count is often repeated. It was not kept.
A count that goes far, as for a facet or to 10,000, now fetches the tag's list at once if its estimate is short enough, where it first probed for 16,384 candidates.

## What to do next

1. Count the causes at 400 million, with `search_cost --each`. One group of that size did not finish loading in 8 minutes on 32 cores. The cluster's figures above are of 40 s of the peak, without the early fetch,
   and include searches without hits, which fetch nothing. A search there took the nodes 3.1 ms of CPU, where the aim is 1.5.
2. Let the gateway cut ranges itself, from cuts that earlier passes have told it. That is the largest cause left beside tags, by reckoning.
3. The CPU of a pass is flat: no function has over 5%, and most of it is cache misses. Keeping each long list's best few hundred postings for an order, as tallies keep its counts, is the one idea left that skips work.
