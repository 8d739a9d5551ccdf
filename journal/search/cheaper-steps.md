# Cheaper steps

> **In short.** Each row has a bit, a *mark*, for each hot term that it has, so a filter on such a term needs no other group. The rest of this entry
> tuned the first search.
>
> **Replaced.** That search was the one of `2cfd397`. Marks remain, but the cache and the trips are gone: see
> [driver-runs-the-pass.md](driver-runs-the-pass.md).

**The problem.** Searching the groups was 35% of the nodes' CPU at the main job, and its dearest 1% of searches took a
quarter of that. The aim was to halve it. **It fell by a fifth**, with a quarter fewer steps and a third fewer bytes.

All figures are from `cargo run --release -p epochal-search --example search_cost -- DIR 10000000 4 N`: one thread's CPU
time for N searches after 2N others, over 7 or 8 segments and a memtable. The machine had several times as many busy
threads as cores, so only columns that ran side by side are compared. Counts came from counters that were not kept.

## Where it went

A search decoded 9,700 postings and made 8,900 probes, and no function had more than 7%. With their callees: probing 23%,
harvesting 16%, **copying values beside the postings 14%**, the rest of sieving 14%, choosing blocks 4%, packing 6%.
Three in ten searches dealt candidates out to a split term's groups.

## What came of it

| N = 100,000, side by side, once | Before | After |
| --- | --- | --- |
| Steps | 2.9 | 2.2 |
| Bytes | 20,919 | 13,600 |
| Mean, µs | 441 | **345** |
| Median | 194 | 172 |
| p99 | 3,717 | **2,691** |
| Mean of the dearest 1% | 10,553 | 7,609 |
| All words, sorted; scored | 241; 349 | 210; 292 |
| One word; none | 420; 341 | 291; 243 |
| Any word, sorted; scored | 838; 1,674 | 672; 1,287 |
| With a facet: any word; others | 9,145; 698 | 7,320; 503 |
| Resident, for four groups | 4.8 GB | 5.4 GB |

The scored any-word searches and the facets also gained from changes to the planner in between, which are not told apart.
The memory is the price: the cache's bound is the same, but now it is reached. Marks add up to four bytes to a row in each
group, three here, and a number to each row of a feed. What they cost an edit was not measured.

## Marks

Each row has a bit for each split term that its version has (`model/split.rs`). So a filter on a hot tag is a test of a
column, in whichever group the search is anyway, and a split word that is scored is visited only by those who have it.

What makes this cheap to keep right is that splitting already reissues every document with the term. A version is marked
if its posting is placed away from home, so the mark tells the truth just when no home placement is left, and no live row
has it once the split has ended. There is no new protocol. The first 32 splits get one.
So a mark is of no use until its term has settled. After a load of a million listings on a crowded machine, 3 of 26 had,
a minute later 17, the three hottest tags among them, and after two minutes 20.

Steps fell from 2.9 to 2.3 and bytes by 35%. **The groups' CPU did not fall** (432 µs against 440), because marks are one
more column to copy. The gain is in the gateways and the network, which this program leaves out.

| Not built | Why |
| --- | --- |
| A hashed signature of all of a listing's words, in its row | Reading a row costs more than the probe that it saves. Beside the postings it is 8 bytes each, in a cache that was too small already. |
| The same on disk, for each posting | With a dozen words to a title, 16 bits pass half of all strangers, and 32 bits take 48 bytes a listing. |
| A cache of intersections | By the generator's law about 30% of searches repeat their words at one replica within a minute. Only the last group learns the survivors, so using them takes a step. |
| Maps for a memtable's dense terms | Marks took the hot tags away. With prefetching, the probes that are left are under 3%. |
| Wider SIMD for probes | The search within a block is 4% in all, and would need `unsafe` for each kind of processor. |

## The cache beside the postings

After 200,000 searches a search still copied 2,627 values in segments. With four times the room it copied 629, and took
368 µs against 459. So the cache was thrashing, and the room was there to be had:

- **A chunk is weighed by what it holds.** It was weighed as full, and a page fills one or two of its 32 blocks.
- **Less of each value is kept** (`store/read/codes.rs`): for a sort field about 8 bits, and of the marks one byte.
- **Fewer are asked for.** A block's bounds on disk are tried first. Four postings or fewer go straight to their rows.
  A driver whose candidates travel on copies a filter's values only at their second use.

## The tail

- **A word's repeaters.** Once one occurrence cannot clear the bar, the group turns to the list of those who repeat the
  word, which the planner already kept for clipping. With the first form of the denser cache, p99 for one word went from 3.3 to 2.3 ms.
- **Sorting by a field that is also filtered** defeats every block's bounds. The filter now bounds the merit, the two share
  one copy, and runs grow from 4 blocks to 64.
- **A merged segment's inherited deletes** stayed doubtful until the next checkpoint, each a cache miss in turn. Now they
  age like others, and a batch's doubts are settled together. The program has no merges, so the first is reasoned only.

## Wrong guesses

- **That a linear scale would do for a sort field.** Times cluster. Codes are now like small floating-point numbers,
  counted from the end that is wanted.
- **That waiting for a second use had doubled the dearest any-word searches** (6.7 to 17 ms). It was taken out, and they
  stayed dear. Printing them showed that nearly all were sorted by a price that they filtered, far from the end where the codes are
  fine. It went back in: it is worth about 6% of an all-words search, for 5% more bytes.
- **That a merge without branches would skip earlier matches faster.** It was 11% of a large union's time, since one side
  is far shorter and the branches were predictable. It was taken out.
- **That a short run would show what a cache gains.** After 60,000 searches nearly every copy is a first one.
- **That segments were mapped in small pages.** Huge ones halve a miss here, and the files already had them.

## How well the tests bite

Twelve bugs were planted. Ten failed the tests at once: marking at home, trusting an unsettled mark, losing the backlog or
keeping a hit twice on turning to repeaters, a skipped filter taken as passed or as failed, bounds that forget missing values or are off by one,
a filter's wrong end as a bound, and an unsettled doubt. Two did not: clipping the other words too, and bounding a field with several
values by its filter. Each now has a test that fails on it.

The final code passed 300 seeds of the simulator, which settled 4,910 placements, and two runs of the referee on twelve
nodes with a million listings. No cluster was timed.

## Left

Probing is a quarter of the time and is untouched: the candidates that leave a driver are still many times its
matches. A facet over a common word still reads every posting, and those searches are most of the dearest 1%.
A new segment still starts cold.
