# Testing the new plans, the new layout, instalments and vectors

## The problem

In two hours, eight people changed how searches are planned and how lists are stored. Each tested their own change against a naive twin, on small data and before the others' had landed.
The check of promises has an oracle in Python, which is too slow for the 100,000 listings that runs and slabs need, and knows few of a shop's searches.

## The choice

| Option | Why, or why not |
| --- | --- |
| Teach that oracle typos, prefixes and several fields | It would be a third implementation, and still too slow. |
| Compare two clusters under points in time | Fresh searches take other paths, such as copies of filters and tallies. |
| **Record, and replay on one node of a trusted build** | **Chosen,** as `testing/shadow`. One client writes, so each answer's epoch names a prefix of the bulks, and whole answers can be compared. It cannot see a mistake that both builds make. |

## What was found

| Kind | What | How | Now |
| --- | --- | --- | --- |
| Wrong answer | A typo with a facet that has no codes counted too few. Each of the two changes was right alone. | The shadow: 61 of 3,640 answers. Its author had found it minutes before. | Fixed |
| Wrong answer | With a `min_score`, a `hybrid`'s aggregations counted more than its total. | By hand | The two together are refused |
| Outage | A typo in a `knn`'s filter made every replica panic until the search timed out. | The shadow's look at the logs | Fixed |
| Outage | Two stories of replaced members serve nothing since seats are vacated sooner. | Two reproducers that CI leaves out | Open |
| Other | The retry of an unfinished bulk made a deleted index again, with a part of its items. | By hand | Fixed |
| Other | An unkeyed bulk's unknown outcome advised a retry, which stores its first part twice. | By hand | Fixed |
| Other | An update with the same vector, spelt otherwise, was no `noop`. | By hand | Fixed |
| Other | During an upgrade, the keyed retry of any bulk differed from its first answer by a new field. | The check of promises, after a client had broken on that field | Fixed for bulks of up to 10 MB |
| Other | A damaged replica of another history lent its log unchecked. | By reading | Fixed |

**Both of the shadow's finds lay between two changes that were merged minutes apart.** So run it after each large change, and not only before a release.

## The runs

All were on four cores of a machine whose load was about 100. The shadow was `2b7d3b66`, or for vectors the same build. [results/promises.md](../../results/promises.md) has the check of promises.

| Build | Seed | What was special | Searches | Verdict |
| --- | --: | --- | --: | --- |
| `2b7d3b66` | 2 | Against itself, while regrouping | 3,009 | Held |
| `678af71f` | 7721 | From `b6cd905b`, with a flash sale | 5,497 | Held |
| Prefixes and facets, before they landed | 7722 | `index_prefixes` and a `search_as_you_type` | 3,636 | Held |
| `2cc3fada` | 7723 | Typos in titles alone | 8,339 | Held |
| `401b7695` | 7724 | Vectors, with wipes, regrouping and a restore | 938 | **Panics** |
| `7e58044e` and the guard | 7725 | Vectors with any filter | 2,040 | Held |
| The same | 7726 | From `b6cd905b`, while regrouping | 3,640 | **61 differ** |
| Slabs, before they landed | 7727, 7728 | One group, with kills, wipes and flipped bits | 2,729 and 1,096 | Held |
| `e265abd5` | 7726 | As before | 3,811 | Held |
| `e265abd5` | 7729 | From `b6cd905b` into runs and slabs, with kills and flipped bits | 2,854 | Held |

By hand, vectors were also taken through two repartitionings under a pin, the feed, a salvage and an unfinished upgrade, and nothing differed.

Of the 79 reproducers of `consensus` and `operations`, 75 held on `401b7695`. Two lacked `helm` and `promtool`, and two are the outage above. Of 14 that touch a store's files or pins, 13 held on `e265abd5`.
`rot_outvotes.py` ended in an error, since it found no segment to flip a bit in. By reading, the repair had just taken that away, and the script now waits for it, and held.

## What to do first

1. Run `testing/all` on a quiet machine. The slow reproducers of `writes`, `backups`, `overload` and `search` have not been run on these changes, nor have a whole upgrade under the check of promises, the second checker, `--speculate` and either self-test.
2. Run the shadow with `--gaps 40`, which is written and untried, and give it `hybrid` and limited keys.
3. Try runs and slabs on a full disk and through true power cuts, on real processes.
4. No record judges draining behind a balancer. The witness's largest bulk is now 10 MB, and the largest that meets faults is the 30 MB of the check of promises.
