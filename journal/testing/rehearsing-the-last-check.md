# Rehearsing the last check

**The problem.** The last check comes after the last change to the server, so whatever it finds can no longer be mended. Its suites had never all run on one build, and the check of promises' `mishaps` had never passed at version 10.
So they ran an hour early, on eight cores. [The results](../../results/last-check-of-0.10.md) have every run.

## What it found

| Bug | Found by | Now |
| --- | --- | --- |
| [A mapping that became strict stopped a follower for good](../bugs/v10-a-strict-mapping-stopped-a-follower.md). | `succession`, on a new seed | Fixed |
| An unfinished phrase in shingles missed a text that ends in a synonym of several words. Release 0.9 found it. | `differential`, on a new seed | Fixed |
| A gateway that was cut off while frozen said that it was ready. | The second checker, on a new seed | Fixed |
| Two kinds of prefix counted a synonym once that a stemmer repeats, where Lucene counts it twice. | `differential`, on two new seeds | Fixed |

All four came from new seeds of generated tests. The 331 slow reproducers took most of the cores, and found nothing: none was outdated, and the four that failed did so only for want of cores.
Next time, run a dozen seeds of `differential` and `succession` first.

The last check itself then found a fifth, again by a new seed of the second checker: the keyed retry of an applied write can get a 403.

The election that took 1.1 s in an earlier run was traced by arithmetic. A candidate's timeout is 1,050 ms, so [the vote had been split](../bugs/v10-two-members-split-the-vote.md).

## What held

Throw-away scripts tried these, each against a model or against the source.

- **Deletes in snapshots.** 30,000 ids with `gc_deletes` of an hour passed through two followers of different sizes in twelve minutes. A follower's own snapshot had them too.
- **A tombstone that outlives its original.** A follower begins a delete's time again, so the source can accept a lower version of an id that is still deleted there. The follower and a restore both took that write.
- **Rules that are tightened later.** After the strict mapping, 16 more changes of limits, routing, templates and late fields were followed and restored with the same answers.
- **Tallies by stretches.** 656 counts and facets of lists of up to 11 million postings were exact, through deletes and under pins.

## Wrong guesses

- A follower's snapshot looked likely to be empty, since the scan now passes over rows that are newer than the reader's epoch. That is the follower's own epoch, and not the one that its answers name.
- The missed phrase looked like a misplaced shingle, since `_analyze` gives two the same position. OpenSearch does the same, and finds the text by its field of prefixes.
- Running everything at once seemed the best use of eight cores. It made `amplify` and four scripts fail on time, and each had to run again alone to show that.

## Second readings

| Change | Verdict |
| --- | --- |
| The follower's stories | Sound, with three gaps that are now closed. A 500 among the samples passed unseen, one story needed no sample at all, and none looked at a deleted id after a promotion. |
| The typos' stories | Sound. The reference finds the words with a library of its own, and compares scores. Nothing asserts that a search went by the word lists or by a sweep. |
| Promotions without `forget_deletes`, and the first limit in `pace.rs` again | Stricter than before |
| The fixtures' ports, and the twin's rule for narrow filters of vectors | As strict |
| The second checker's ledger | It took a write for refused if it had no 201. But the client sends a last copy without insisting, whose 504 leaves the outcome open. Such a write may now be there once. The tester changed this, and another read it. |
