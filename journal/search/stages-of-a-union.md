# The stages of a scored union

> **In short.** A scored search for any of several words scans the rare words' lists first, and skips the common ones once they cannot reach the page.

**The problem.** A scored search for any of several words gave each word a pass, five at once. None had a threshold, so the commonest word's list was
scanned and ranked in full, although it can hardly ever put a hit on the page by itself. At 400 million such searches were 1.4% of all and 12% of
the work. At 10 million, `long-searches` took 2.3 times the CPU of `2cfd397`, which had [a strategy of its own](gathering.md) for them.

**The choice.** MaxScore, across groups (`search/gateway/stages.rs`). The rare words go first, and a later word is skipped if it and all commoner ones
cannot reach their threshold. A stage costs up to six messages in a row, so the gateway estimates the threshold from the weights, and sends all the
lists that seem essential together. The estimate only decides who waits.

## Measured

`WORKLOAD=long-searches search_cost DIR 10000000 4 1000`, side by side on a crowded machine. Each row is the mean of two runs, and its CPU is relative
to that of `2cfd397` beside it, which took 2.2 to 2.7 ms. It leaves out the kernel and the network, and no cluster was timed.

| | CPU | Postings scanned | Steps | Bytes | Messages in a row |
| --- | --: | --: | --: | --: | --: |
| `2cfd397` | 1 | | 9.8 | 180,000 | |
| `1433a08` | 3.5 | 520,000 | 19.1 | 15,800 | 11.8 |
| Stages, marks after signatures, and the ranking of `d8f8ad9` | 1.24 | 133,000 | 15.1 | 8,200 | 13.3 |
| With the memtable's gathered columns too, `5956ee2` | **1.04** | 130,000 | 15.1 | 8,200 | 13.3 |

At 100 million (`CLASS="any word" search_cost DIR 100000000 6 12000`), the peak's 187 scored unions went from 20.6 ms to 9.5 at `8e9d412`, and from 2.9
million postings to 0.86. Their messages in a row went from 11.1 to 11.3. Of all the peak's searches, 0.6% took more than 12.

## How the estimate was chosen

The weights and the final threshold of some 1,700 searches at 10 million were written down, and each rule was played against them.

| The page's last hit is taken to have | Postings driven: peak, long | Searches that need another stage |
| --- | --: | --: |
| No estimate: every list is driven | 344,000, 1,000,000 | |
| 0.6 of the rarest word's highest score | 96,000, 254,000 | 5%, 0% |
| **That, and 0.15 of each other word's** | **71,000, 105,000** | **11%, 9%** |
| That, and 0.3 of each other word's | 60,000, 91,000 | 26%, 53% |
| The true threshold | 57,000, 90,000 | |

In a larger collection even common words fill a page together. So the rule that was kept gives 0.55 to each word that enough documents would share if
words were independent. At 100 million that took the postings from 889,000 to 685,000.

With many words, a real threshold matters more than the lists that are skipped, since signatures pass for some absent word in most postings.

| `long-searches`, at most so many passes in the first stage | CPU, µs | Candidates moved | Messages in a row |
| --- | --: | --: | --: |
| 5 | 7,638 | 4,282 | 11.8 |
| **2** | **3,853** | 1,747 | 13.9 |
| 1 | 5,857 | 1,942 | 14.4 |

One is too few, since the rarest word may have nothing to do with the others. Up to three essential lists still go together, which spares most of the peak's unions the stage.

## Smaller changes

- **A tag that drives a search for words has all of its postings probed for at once.** They have no signatures, so all have the same bound, and the two
  rounds of nominees before that were wasted. The dearest scored union went from 187 ms to 87.
- **Where a list has no planes, a word's signature is tested before its mark,** which takes the row. That was about 4% of `long-searches`.

## Not kept

| | Why |
| --- | --- |
| A bound for each posting, from just the words that it may have and repeat (`c4f3e3a`, removed in the next commit) | It saved nothing: 1,628 µs against 1,608 for scored searches at 100 million, and 5,367 against 5,496 for `long-searches`. We had guessed that loose classes made most of the candidates. Counts for each pass showed that nearly all are made while there is no threshold yet. |
| Giving the passes the estimate as their threshold, and running them again if it was too high | On paper. An estimate that is safe nine times in ten is only two thirds of the true threshold, which prunes little. |
| Working out the bounds of all classes of one length together | About 2% of `long-searches`, for two more tables. |

## Left

A word's highest score is taken to be its weight, which only an endless repetition would reach. With 0.8 of that, a third fewer postings would be driven, but the
dictionary would have to know each list's highest frequency. And a union of common words only must still scan them, at 2 to 4 ns a posting.
