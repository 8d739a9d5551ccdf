# Attacks on the cures of version 10

Each cure was attacked on real processes as it landed, by other routes than its script's. Three of the finds below are where a cure meets the upgrade from 0.9, so begin there next time.

## What was found

| Find | How it was thought of | Script |
| --- | --- | --- |
| A member of a copy replaced the original's log. | The manual called such a node "one with an older disk". A copy that has run has another history, which is not older. | `member_of_a_copy_replaces_the_originals_log.py` |
| A data node of a copy answered for the original. | The same. The first control had the copy behind the original, and failed too: being ahead was not the cause. | `node_of_a_copy_answers_for_the_original.py` |
| The cure of those two missed a copy at version 9. | Stamps were given only by a registration at version 10, and a rehearsal of an upgrade has none. | `node_of_a_copy_at_version_9_spoils_the_original.py` |
| The cure of the split brain made a new one, with all clocks right. | It took the clock out of a claim's number, but 0.9 forgets claims that have the clock in them. | `upgraded_member_splits_the_cluster.py` |
| A keyed retry got a 400 from the other build. | New requests and new refusals did not wait for version 10. | `keyed_retry_at_the_other_build_is_told_not_applied.py` |

All five were cured, and their scripts hold on `238fd404`. Three more were passed on before their cures landed, which then covered them. A clock that went back made an earlier time restore a later state. A lookup of terms, `more_like_this` and a script's sort or error
showed excluded fields. And a synonym that begins with a stop word lost its gap.

## What held

| Subject | What was tried |
| --- | --- |
| Excluded fields | About 200 requests on each of ten indexes, compared with OpenSearch by which marked values came back. Also with limited keys. |
| `dfs_query_then_fetch` | 2,400 random searches, of which the server refuses about a third for several indexes. Scores differed beside a range that rules out an index, and in 6 of some 650 others: fuzzy words, prefixes of phrases, and a sloppy phrase of one word twice. They were [traced later](../search/statistics-of-several-indexes.md#indexes-that-lack-the-words). |
| Names | 900 random lists with exclusions on seven endpoints, all as in OpenSearch. Of 60 deletions by a list, none deleted more than OpenSearch did. |
| Clocks | The backup's gateway an hour ahead or 20 s behind while a member was down. Each time was restored rightly or refused. |
| Copies | Under load: of a frozen cluster, with a member down or empty, with a seed of the original's, and at version 9 |
| Upgrades | 0.8, 0.9, `prepare-upgrade`, 0.10, back and forward again, beside keyed writes, a point in time and a continuous backup. Also 150 searches of a search box with synonyms, at each stage and after each kind of restore. |
| Analysis | 7,000 random searches with stop words and synonyms. The two that missed a hit of OpenSearch's have `stop` after synonyms of several words, which is a listed difference. |
| Import | 43 awkward files, and 280 random ones in seven dialects. Three were misread: `mysql-batch` drops a carriage return at the end of a row, twice, and a cell of `""` in an export whose dialect was not named passes for empty. |

`epochal found` founded nothing beside a seed that had data, or was down.

Not attacked: S3, the chart, failing or hung disks at members, and regrouping beside these cures. The applier that reindexing and restores now share met only the existing scripts.

## The runs that failed

Seed 10101 was too short. On four cores each recovery took 8 s, so the director had made four of the upgrade's six steps when its time was up. `testing/all` now gives that run 180 s.

In seed 10102, writes stalled for 6 s at a time from the 394th second on, while the median read took under 12 ms. An idle cluster that was started on the same disk and cores just then took 4.7 s for a step that
otherwise takes 0.2 s, and the machine's load reached 400. The same two mishaps held on another seed, while no sync took over 250 ms. So the disk is the likely cause, but its syncs were not timed during the failure.

## One command for all slow tests

`testing/all` gives each checker eight cores of its own, and packs the reproducers into lanes of four by their recorded CPU time. Running eight at once on four cores, whatever they cost, had failed
five scripts of fixed bugs that judge by the clock or have a timeout, so those subjects get twice their mean use. The CPU time of nodes that leave their parent is counted by running each script in a namespace of processes.
A replay of the recorded times predicts 16 minutes on 32 cores, without one script that waits for 32.
