# A review of the fast paths

> **In short.** An independent review of masks of live postings, planes, impacts and excerpts found no wrong answer. It closed two gaps in the tests:
> no lean segment had caches, and no test of real mappings asked whether a killed version's terms are all named.

## Lean segments with caches

A store's caches get shares of its memtables' bytes, and the only lean replicas of the searches' tests had one byte. Each group now has a third replica,
which flushes by age, merges lean and has 16 MB. The other two are as they were.

**That alone was not enough.** With [the bug that impacts once had](impacts.md#a-wrong-answer-on-the-way) planted again, the tests of bounds still passed. A length's code shares its bytes only
if it is the narrowest of one byte and some keyword's takes two, and the shops had four categories. Half of them now have 300 rare ones besides. Even then seeds 1 and 3 missed it,
and 5, 7, 9 and 11 caught it, so that test now has eight seeds, and tries each search five times. The bug is `planted/impacts-of-shared-codes.patch`.

The tests of bounds, counts and planes now obey `SEEDS` too. No answer was wrong in these further seeds, with the third replica:

| Tests | Seeds |
| --- | --: |
| Every shortcut with every feature, in each of two tests | 400 |
| Exactness: few documents, sweeps, many blocks, several superblocks | 600, 120, 60, 10 |
| Listings that are much alike, without and with rare categories | 160, 200 |
| One word in long lists | 48 |
| The other tests of bounds | 30 |
| Counts while listings die; planes | 24; 12 |
| Joins, sorts and presumed weights | 16 |
| Trees, keystrokes, fields and areas | 150 |

Four of the 48 had right answers throughout, but fail the test's demand that so many searches go by impacts.

## Why each killed version's terms are named

The indexer names a term wherever it takes one from its count, so the question is whether an old version is read again to the terms that it once gave.
`edits/tests/dead_terms.rs` feeds real groups from the real editor, and after each epoch holds every list's masks and count against the live rows.

| Route | Why it holds | In that test |
| --- | --- | --- |
| Regrouping | Each grouping has its own indexer, and the new one is told only of old versions that it has. | Yes, up to the switch |
| Reissues | They keep the version's epoch, and so its fields. | Yes |
| Splits and marks | A term is named in the group of the old seq's placement. A placement is forgotten only once its holders have been reissued. | Yes; the searches' tests settle them |
| New fields, multi-fields, nested objects | An old source is read with the fields of its epoch. | Yes |
| `copy_to` | Neither end of a copy is passed over as unchanged. | Yes |
| Vector cells and retraining | The old version's cells are stored with it, and are never inherited. | Yes, by new filings |
| `_source` excludes | They filter what is shown, and not what is stored. | Yes |
| Written under 9 or 10, killed under 11 | Until then lists follow the run's log. Changes of analysis go by the rules that an index was made with. | The feeds are. The releases' analyzers were only read. |
| Changes of analyzers, options or leniency | The mapping refuses any that would give a stored source other terms. | No |
| Common words | They change signatures, and no term. | No; the searches' tests have them |
| Repartitioning | A row moves with its seq, epoch and filings. Its own kills are in stores that keep no masks. | No |
| Restores and followers | Their documents are ordinary writes. | No |
| Salvage | It replays in memory, and feeds no group. | No |

Two terms with one tag make a list hear of a death twice, or of a stranger's. It looks each offset up once, and drops those that it lacks.

## Planes and excerpts

These were read, and ran in the searches' tests, which do not regroup.

- **A plane** is keyed by a copy and by a run's list. The key keeps the run's address from being used again, and a copy that begins anew gets a new id.
  New groups have new runs, and a new index a new id, so neither can meet an old plane. A search asks a plane only about seqs that its own epoch's chunks cover.
- **An excerpt** has absolute seqs. It begins with a decoded block, so it does not rest on how another replica cut the one before. A list that a pin cuts short is decoded throughout.
