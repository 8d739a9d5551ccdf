# The driver's group runs the pass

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
| At most three rounds of probes, all groups at once | A chain of groups, and the candidates that cannot reach the page | The first round guesses how many will match |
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
- **That six partitions are enough to load 400 million.** Each applies on one core, which held the load to 230,000 listings a second.
  Eighteen took 500,000.
