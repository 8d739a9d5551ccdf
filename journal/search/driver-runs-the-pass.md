# The driver's group runs the pass

> **In short.** The group that has a search's rarest word scans that list, drops most postings by what is stored beside them, and asks other groups only
> about the few that are left. This is the present search.
>
> **Since then.** Signatures [are weighted](weighted-signatures.md), facets [are counted by places](counting-by-places.md), unions
> [go in stages](stages-of-a-union.md), filters [are copied](copying-filters.md), and the data [is smaller](../storage/fewer-bytes.md).
> The watermark's round [is hidden](../scale/speculative-reads.md). [The last runs at 400 million](../../results/cluster-sizes.md#400-million-listings-on-255-cores) say where a search's 4 to 6 ms go now, and what to try next.

**The problem.** At 400 million listings, `2cfd397` met the latency limit at no rate. A search took 12 ms of CPU and 227 KB of
network, where the peak on 256 cores leaves about 2 ms and 50 KB. The cause was the same in every class of search: the rarest word's
list was sent, nearly whole, to the groups of the other words, and every candidate had its row read on the way. Both grow with the
collection. At 10 million listings the messages had cost more than what they carried, which hid this.

**The choice.** The group of the rarest word decides nearly everything alone, from what it stores beside its postings, and asks
the other groups only about the few candidates that are left. It runs the whole pass, so the gateway sends one step and gets one page.
The other way to verify candidates, at the document partitions, is compared in [who-verifies.md](who-verifies.md).

## What was built

| Part | What it spares | What it costs |
| --- | --- | --- |
| A 62-bit signature of the title in each posting, three bits a word, bit-sliced in long lists | Nine in ten candidates for each other word | 8 B a posting |
| Two more bits, and three for each repeated word | Probes for a frequency: most postings get a tight bound on their BM25 | Nothing more |
| Codes of one or two bytes for each covered column, in lists of 1,024 postings or more | Reading rows to filter, sort and count | About 7 B a posting of those lists |
| The 8 highest and lowest values of each block, in lists without codes | 15 of 16 rows when a tag drives a sorted search | Under 1 B a posting |
| Rounds of probes that grow, all groups at once: 99.8% of searches take three or fewer | A chain of groups, and the candidates that cannot reach the page | The first round guesses how many will match |
| Document frequencies come back with the first round of probes | A round for statistics | That round cannot prune by score |
| A long pass that can skip little is cut into ranges by seq | Its time, which other cores and replicas share | Each range has a threshold of its own |

It replaced five strategies and three transports: journeys, the courier, gathering on the gateway, and the cache of values beside the
postings are gone. There is one plan, which `profile` prints, and one kind of pass.

## Where this departs from the design that we began with

- **Signatures are plain, and not ranked.** A ranked one holds only the words that are at least as common as its posting's, which
  needs a table of word classes that is versioned like placements, and kept while any segment or pin uses it. The prototype's counts
  promised a third fewer candidates for that. [signatures.md](signatures.md) has what it gives in the real code.
- **Long lists hold codes, and not values.** Exact values would be about 20 B a posting. Quantiles of a byte or two decide all but
  the postings at a filter's edge or near the threshold, and only those have their rows read.
- **The watermark still has its own round.** Nominating at an older epoch and mending the result afterwards (traps 6 and 8 of
  the design) would save two of about eight messages in a row. The limit of 12 is met without, and that is where a wrong answer would hide.

## How it went

`cargo run --release -p epochal-search --example search_cost -- DIR LISTINGS GROUPS SEARCHES`, on the searches of `peak.toml`. The machine had
three times as many busy threads as cores, which inflates the CPU by about half. The counts are exact.

| | Listings, groups | CPU, mean | Candidates moved, mean | Bytes | Messages in a row, mean and p99 |
| --- | --- | --: | --: | --: | --: |
| `2cfd397`, on a quiet machine | 40M, 12 | 1,054 µs | | 30,800 | |
| First version, `82cfe20` | 40M, 12 | 1,713 µs | 3,946 | 7,300 | 8.0, 12 |
| Thresholds in small shares, extremes, a planner that knows of signatures, `5bf8967` | 20M, 8 | 828 µs | | | |
| Counting without rows | 20M, 8 | 692 µs | 1,440 | 3,600 | 7.8, 12 |

So the first version moved a quarter of the bytes, and was no cheaper. Its profile showed why: it still read rows, at about 50 ns each
(a TLB miss and two cache misses), in three places that the prototype had not modelled.

1. **The first superblock had no threshold,** so all of its 4,096 postings were competitive. Now a few go to the collector first, then
   three times as many, and each share raises the threshold for the next.
2. **Tags drove searches for words.** A tag's postings have no signature, so a tag that was a little rarer than the word sent
   millions of candidates. The planner now handicaps a list without signatures, by more the longer it is.
3. **Counting read each match's row** only to learn that it was alive. It now reads a bitmap.

## At 400 million

[results/cluster-sizes.md](../../results/cluster-sizes.md#400-million-listings) has the commands and every run. **A search takes 6.2 ms of the nodes' CPU, where the aim
was 3 and `2cfd397` took 12.** It sends 38 KB, against 227. At 2,000 a second its p99 is 36 ms, against 89 at 500.

The first load at this size was a shock: 14 ms of the term nodes' CPU, and a p99 of 110 to 150 ms, which was no better than the old search.
Neither cause can be seen at 20 million.

1. **The commonest filters had no marks.** Marks had been cut from 32 to 16, since 4 million listings showed no loss. But 400 million split
   38 terms, and tags that are much written and seldom searched took the marks first. "Handmade" got none, so a common word with that filter moved its
   whole list, up to 23 million candidates. That was half of all candidates. There are 32 marks again, and an index may name its `common_filters`.
2. **The segments did not fit.** On 252 cores a term node had 15.8 GB of them and 15 GB of page cache. A miss stops a worker, and the cluster had
   100,000 a second. The later runs are on 360 cores, as those of `2cfd397` were, which have none. So **the format does not fit 256 cores** of 4 GiB.

These followed, each from a profile or from the plans of the slowest searches:

| Change | Candidates moved | Nodes' CPU, ms | p99 at 2,000 and 7,000 a second, ms |
| --- | --: | --: | --- |
| The first load, `992ef3b` | 25,000 | about 14 | 110 to 150; not run |
| Marks and memory as above; rows found only after the probes; candidates dealt out to pieces in one go | 12,800 | 6.3 | 44; 59 |
| Ranges for every long pass that can skip little; no plane read twice (`5979987`) | | 6.2 and 6.7 | 36; 47 and 54 |
| The same for x86-64-v3, with whole-program optimization | | 6.2 | not run; 47 |
| Ranges spread over all three replicas (`7bb36d0`, removed in the next commit) | | | 56 at 12,000, against 57 |
| Shorter waves at the gateways (`f7af1ae`, likewise) | | 6.7 | 46 at 7,000, with a median of 13 against 17; 64 at 12,000 |

### Where the 6.2 ms go

Steps run for 4.5 ms, by `work_in_micros` over 12,000 searches, before the last change to ranges; 8,000 after it gave 5.2. The gateways and document nodes take 0.9, and the rest is the term nodes' system calls.
The median search runs for 1.3 ms. The dearest 1% take a third of the work, and the dearest 5% over half.

| Searches | Share of them | Share of the work |
| --- | --: | --: |
| All words, sorted or scored | 72% | 47% |
| With a facet, which must count every match, at 7 ns each | 10% | 24% |
| Any word, scored, without a facet | 1.4% | 12% |
| Driven by a tag or a category, and the rest | 17% | 17% |

Reckoned from the plans and rounds of 8,000 searches, 0.7% take more than 12 messages in a row, and the median takes 8.

The profile is flat, and it waits for memory: wider instructions gained nothing. A search scans 590,000 postings and moves 12,800.

| Part of the term nodes' CPU | |
| --- | --: |
| Testing signatures, codes and bounds. A third of this is copying and verifying their lines. | about 33% |
| Probes, and preparing candidates for them | about 15% |
| Counting: decoding seqs, the live bitmap, and codes | about 12% |
| The kernel | 12% |
| Reading rows | about 8% |
| Allocating, sorting, and much else | about 20% |

The prototype had promised 1 ms, with lists that were unpacked, unverified, in one segment and without dead postings. Ours are in 14 segments,
and a search that finds almost nothing already takes 0.4 ms.

### What to try next

Tuning will not halve this again. Fewer postings must be scanned.

1. **Order each segment's versions by static rank,** as Lucene's index sorting does, or keep a short first tier of each long list with its best
   postings by rank, price and score. Most "all words" searches would then stop after their count of 1,000, whatever the list's length.
2. **Keep each long list's facet counts with its segment,** less those of the rows that have died. That answers a facet over one word without a scan.
3. **Split the commonest words from the start** ([since done](dealing-out-words.md)). The busiest machine has 1.7 to 1.9 times the mean CPU, and it is the one that refuses searches at the
   peak. A word of 30 million postings is split only once searches queue for it, and its old postings then take long to follow.
4. **Give rows to fewer groups.** They are a third of a term node's bytes, and 89% of them are in every group. That is what keeps the data from fitting.

## What it cost at 10 million

On one machine, every workload [took more CPU than before](../../results/benchmarks.md#against-the-search-before-this-one-on-one-machine): 1.1 to 1.4 times, and
2.3 for scored searches for any of many words, which no longer have a strategy of their own. Those runs also had twice the partitions and checksums on every read,
and [most of it turned out to be the edits](fixed-costs.md). We measured it last, and should have done so beside each change.

## Considered, and not built

| | Why not |
| --- | --- |
| Codes for tags' lists too | 130 to 180 B more for a listing, and memory is what runs out first. Extremes give most of the gain for 1 B a posting. |
| Codes in a cache, built when a list is first searched | It is the cache that was just removed: at 400 million it thrashes, and its misses are the p99. |

## Wrong guesses

- **That the passes of a union can all be merged by their best score.** A later pass takes a document to be in no earlier list,
  which can only lower its score. That is harmless on the first page. With `search_after`, the lowered score slips in behind the
  cursor and the document appears twice. Such searches now exclude the earlier lists. The property test found it.
- **That a word's test of signatures could be cached for a superblock.** It had been computed only for the postings wanted at the
  time, and a later, wider question got "absent" for the rest. The property test and seed 220 of the simulation both found it.
- **That the cost for a posting would fall as lists grew.** It stayed near 7 ns. The lists of 20 million listings fit the processor's caches better.
- **That ranges crowd their own machine.** Spreading them changed nothing, since a hot group's three replicas are equally busy.
- **That six partitions are enough to load 400 million.** Each applies on one core, which held the load to 230,000 listings a second.
  Eighteen took 480,000 on the same machines.
