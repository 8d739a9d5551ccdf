# Scripts

**The problem.** Eight of eleven shop programs send Painless. And with 32 buyers of one item, `if_seq_no` sold 16 a second, since all but one try in each epoch conflict.
The figures below are from a debug build (`opt-level = 1`) on a 32-core machine with a load of 50 to 110, beside one node of OpenSearch 3.9. They show little more than the order of size.
Options that have no figure were weighed and not built.

## The interpreter

A tree whose variables are slots, over an arena that frees nothing before the run ends. Counted references were the other choice: a list that holds itself would leak, and dropping a deep one would recurse.
In an arena a value is a copy of 16 bytes, and the cost of a run bounds its memory. Types are checked as the script runs. Only `?:` needed static ones, since `c ? 1 : 2.0` is a double.

Three things would have let replicas differ, and are avoided: the library's sort, whose comparisons are charged for; a hash table's probes, whose number depends on the vector width; and a cache of programs, so compiling is always charged.
Numbers and strings remember where in the JSON they were read. The release before kept `1.10` and 22-digit numbers as they were written, in parameters and in literals. I had missed the literals, and its test said so.

## Updates

The script runs in the partition. Running it at the gateway and writing with `if_seq_no` is the 16 a second above.

A partition cannot map a field. It could have handed the new source back, for the gateway to map and write again, but then a bulk would not be one epoch. So the gateway tries the script first, which costs a read,
and is spared if the script names only mapped fields. The partition still checks, and fails the item if the document changed so that another field came.

| `bench/scenarios/buyers.py`, 32 buyers | Three nodes | OpenSearch, one node and one copy |
| --- | --: | --: |
| Load 50 | 1,573 a second, p50 18 ms | 1,209, p50 16 ms |
| Load 107, three runs | 379 to 428, p50 68 to 77 ms | 711 to 936, p50 25 to 35 ms |
| With `--keyed`, each node killed in turn | 341; 8,000 of 8,000 sold, after 65 retries | |

All 32 sales fit in one epoch, so the rate is 32 over the time of a write, and the script has no part in it.

**The aim of twice OpenSearch with three copies is missed.** Its earlier figure of 279 was far too low. On an idle machine with 32 cores, three nodes of each took turns, three times, with three copies on both sides.
Epochal was `f7b42486`, in release without whole-program optimization. Each new cluster ran `buyers.py` three times in a row, with its defaults. All 18 runs sold exactly their 3,000.

| Sales a second in the three clusters, and the median p50 / p99 | Epochal | OpenSearch 3.9 | Ratio of the medians |
| --- | --- | --- | --: |
| First run | 2,352; 2,297; 2,289 (13 / 27 ms) | 903; 943; 965 (23 / 361 ms) | 2.44 |
| Second run | 1,763; 2,015; 1,715 (16 / 39 ms) | 1,902; 1,949; 1,865 (14 / 44 ms) | 0.93 |
| Third run | 1,710; 1,808; 1,720 (17 / 39 ms) | 2,128; 2,184; 2,176 (13 / 39 ms) | 0.79 |

The lead in the first run is over a JVM that has just started, and OpenSearch was still gaining in the third. Epochal slows by a quarter from its first run to its third, in every cluster. The item's many versions were a guess, but profiles of a first and a fourth run showed no growing cost, and on a busy machine four runs sold 802, 703, 717 and 802 a second.
The likely cause is the pace (`coordinator/server/pace.rs`). With three nodes its pause was at least 15.3 ms times the rate over 3,000, and that rate starts at 0 and is smoothed over a second.
A first run lasts 1.3 s, so its pause grows from 3 to 9 ms, where later runs have 9 ms throughout. That fits the medians of 13 and 16 to 17 ms, but no run on an idle machine has confirmed it. The client is one Python process, and how much it limits either side was not measured. [Both turned out to matter](../request-path/haste.md).

## Searches

Running scripts at the gateway, on fetched documents, needs no new step. Running them in the pass, on rows, is three times as fast for each match, even against a fetch without sources, and has no limit on matches. Both are there, since groups have no ids, and Magento sorts by one.

| Median of 15 | Where | Epochal, ms | OpenSearch, ms |
| --- | --- | --: | --: |
| A sort by a function of prices like Shopware's, 100,000 matches | Pass | 66 | 20 |
| `script_score` with `_score`, 10,000 matches | Pass | 7.7 | 6.5 |
| A sort by `Long.parseLong(doc['_id'].value)`, 10,000 matches | Gateway | 24 | 14 |

A pass evaluates clauses on candidates that others rule out, so failing at the first error would break `exists` as a guard. Carrying errors through the three-valued logic would have touched every clause.
Instead the pass fails, and the gateway searches for a document that really reaches the script and fails it. If there is none, it searches again. That costs three searches, but only after a failure.

Pruning assumes that a score rises with each word's. `1 / _score` does not. So a script that reads `_score` has no bound while a frequency is open, its passes exclude each other, and phrases inside it are not put off.

## What is next

Reading a column for a whole batch, and finding `doc['name']` once for each place in the script, should close much of the gap in the first row.
