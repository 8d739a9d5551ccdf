# Scored searches of several words

> **In short.** We aimed at a third of their cost, and got about four fifths. No one thing is dear in them. Ties are now skipped under presumed weights, and features are
> decoded with less work, which sorted searches of several words share.

**The problem.** At 400 million, scored searches of all words took 11% of the CPU and those of any word 4%. A profile of the first kind had:

| | % |
| --- | --: |
| Bounds of scores: who repeats each word 11, the lengths 9, and splitting into classes 6 | 26 |
| Who has the other words | 13 |
| Candidates: reading their frequencies again 7, and scoring and keeping them 9 | 16 |
| Liveness, for the count to 1,000 | 7 |
| Filters and probes | 13 |
| Opening lists, building hits and encoding | 25 |

Finding features, for whatever reason, was 23%, and two fifths of that was decoding their keys.

## What changed

Each pair of builds ran at once on two cores, on a group of 400 million with seed 8101, and all answers were equal. The machine had three times as many threads as cores, and the build
that started first took more page faults. So pairs were run in both orders, and no figure is better than to about 5%. None of this stores anything, or costs edits.

| Change in the mean, and in the median | All words | Any word |
| --- | --- | --- |
| **Ties are skipped,** and candidates reuse the frequencies that the bounds have read | −6% and −2%. In the other order, +10% and +5%. | −9% and −8%. In the other order, −7% and 0. |
| **Keys are decoded eight at a time,** few keys need no bitmap, and masks of like size are joined by an index | −10% and −11%, −17% and −11%, −16% and −6% | −11% and −11%, −13% and −12%, −16% and −13% |
| Windows keep in step with chunks, and a sum of words is bounded in one loop | −3% and −2% | −3% and −3% |

The first row's gain for all words is within the noise. Its second run's newer build had other changes too, and its searches with topic tags were a tenth slower as well. In the profile, making candidates fell
from 7% to 3% and testing lengths from 9% to 6%, which is why it was kept. The last row is of one run.

**Ties.** A pass that [presumes its weights](two-round-trips.md) lowers its threshold by a slack, so every tie reaches it. One title in seven has the shortest length, so those were a seventh of the
matches, and each had its length and frequencies read before it was dropped. But a page's worth of one class outdoes every older match that has no word more often and no shorter a text, under any weights.
The bounds now know of those classes (`search/group/ties.rs`).

**Keys.** A group whose low parts have up to 9 bits is unpacked by one shuffle and one product, and its unary part by three look-ups. It needs no more than SSSE3.
The first version widened each key to 64 bits before it set its bit, and gained about 1% of a search. The gain came only once the keys stayed in 16 bits.

**Other workloads,** at 2 million, side by side with the build before this round's work. The newer build also had other changes to passes. All answers were equal.

| | `descriptions` | `many-tags` | `browsing` | `long-searches` | `shop`, twice |
| --- | --: | --: | --: | --: | --: |
| Change in the mean | −3% | −18% | −5% | −9% | +3%, −2% |

The shop's searches with a boost by popularity were 9% slower both times. Each of their parts worked out the longest competitive text for seven frequencies, only to learn that
champions were of no use. One bound now tells that first, and in one more run they were 5% faster than before, and the whole shop 3%.

**All together,** with the round's other changes so far, against a run of 0.10 at another time. These are µs, without topic tags.

| | One word | All words | Any word | All three | Their p99 |
| --- | --: | --: | --: | --: | --: |
| 0.10 | 2,036 | 821 | 2,732 | 1,230 | 8,068 |
| Now | 842 | 676 | 1,873 | 791 | 3,474 |

## Wrong guesses, and what was not built

| | Why not |
| --- | --- |
| Finding the repeats first, and asking only those for the other words | A word's own repeats are in nearly every run of the other word's keys, so as many are decoded. It would spare only planes, which are cheap. |
| The driver's champions in place of its feature of repeats | A class with two repeated words still needs all of the driver's repeats. |
| Counting to 1,000 without liveness, by allowing for all of a list's dead | Those are 3 to 8% of its postings, which is more than most searches match. |
| Taking the best postings first in a window, and not the newest | Candidates cost by the batch more than by their number, as far as the profile tells. |
| Keeping exact counts at the gateway for an epoch, in place of the steps for statistics | A gateway sees some dozens of scored searches in an epoch, and a step is spared only if all of its words are known. |

All five were reckoned, and none measured.

## What stands in the way

The median search of all words takes about 600 µs, and one whose driver has twelve postings takes 220 to 320. So the fixed costs alone are about a third of the old mean of 820.
Of the rest, no function has over 5% but the one that finds a feature, with 17%. Under half of that is decoding, and the remainder is finding the runs, verifying their lines and writing masks.
The count to 1,000 is 13%, since each match lies in a block of its own whose seqs must be decoded.

A union has two or three passes, each with those fixed costs and a threshold of its own. Their bounds are 47% of it, over half of which is asking for each word and its repeats.
