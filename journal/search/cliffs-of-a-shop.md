# Cliffs in a shop's requests

> **In short.** Prices had lost their codes to the lengths of texts, some keystrokes scanned every document, and suggesters walked every dictionary. With those cured, and no change of format, 67 kinds take 0.91 to 0.93 of
> the CPU that they did. [The aim of half OpenSearch's is still missed](../../results/storefront.md), and phrases are no better.

**The problem.** In a run at a million products, seven kinds took over 1.5 times OpenSearch's CPU, and five of those had been under 1.2 before. We loaded a million, and profiled the worst through HTTP.

## What each change gained

Four servers with 300,000 products took turns, three times, with up to 100 requests of each kind. Their data was in memory, and the machine had four times as many runnable threads as cores.
The first two had copies of one directory, and the last two of another, which the new build had loaded. Within each pair, all answers were the same.

| Cause | Cure | CPU after, over before, in each run |
| --- | --- | --- |
| Six columns of numbers had codes, and four more small ones. From the fifth text on, lengths took the places of prices and dates, so a sort read every row. | Small numbers get only the places that wide ones leave, but at least six. Merges prefer the numbers that searches have read. | Range with `search_after`: 0.23, 0.14, 0.22. `match_all`, sorted: 0.44, 0.53, 0.47. By price: 0.70, 0.59, 0.76. `function_score`: 0.72, 0.84, 0.71. All kinds: 0.92, 0.95, 0.93. |
| Each seq had its line of ranks verified and counted | The last line is kept (`segment/ranks.rs`) | Range with `search_after`, without codes: 0.76, 0.88, 0.72. Nearest first: 0.80, 0.78, 0.82. All kinds: 1.01, 0.97, 0.97, which is within the noise. |
| A suggester walked each part's dictionary, and then asked for the frequencies | One step to each group's word list | Did you mean: 0.61, 0.70, 0.59 |
| A gathered prefix is a set of versions, with no list. In a union, the list of all documents then drove, and probed for every one. | The other alternatives' lists drive first | `search_as_you_type`: 0.72, 1.00, 0.79. Three fields: 0.65, 0.90, 0.72. |
| The count of a lone prefix gathered eight times as much, however little it lacked | It asks for twice what it lacks | First keystrokes: 0.80, 0.84, 0.90 |
| Only a run of one segment tested a narrow range by the copy of its highest bits | Each of a run's segments does | Nearest first: 0.92, 0.88, 0.86 |

The second and third shared a build, and so did the last three. Each is given by the kinds that only it should touch, but the last two of those may both have helped the keystrokes in three fields.
That last build changed nothing in the mean of all kinds: 0.98, 1.02, 1.01. It also copies several facets' values out of a run more simply, which gained nothing that could be seen.

At a million products, in single runs that were not by turns, the range went from 59 ms to 5.0, the suggester from 8.2 to 1.5, and nearest first from 67 to 31.

**What it costs.** The 300,000 products took 1.68 GB for 1.52, since covering lists now hold the prices and dates too. A million took 4.8 GB for 4.9, so most of that may be garbage that reissues had left.
A mapping with up to four small numbers and six wide ones has the codes that it had. One with more than six small ones can lose the code of a later text's length, until a merge learns that it is searched.

## Checks

The generated tests of `search` compare all of these with the naive evaluator, and the suggestions with the walks of cluster version 9. The new tests of speed were not run on the old code.

`testing/differential/run --seed 6340 --rounds 10` disagreed on two of 20,000 searches. OpenSearch refused one for its buckets. The other had an `indices_boost` around a `min_score`, and was sorted by a script.
OpenSearch then ignores the boost, and we [do not](../../docs/compatibility.md). The build before these changes gave the same totals as this one in a small case of that.
The generator means to leave such searches out, but had not looked inside a `wrapper`.

## Wrong guesses

- **That reissues explained the seven.** They did go on for 12 minutes after the load, at half a core, and the benchmark now waits for them. But the seven were still bad when they had ended.
- **That the ranks would help every search of a description.** They were about 7% of the searches in a profile of all kinds. Their cache misses remain.
- **That ratios to OpenSearch could compare two builds.** The same build had 0.58 in one round and 0.89 in the next. OpenSearch was still warming up, and Epochal's requests had begun to wait, probably for pages that the machine had evicted.

## What stands in the way

| Kind | Ratio | What the profile shows |
| --- | --: | --- |
| Phrases in descriptions | 2.2 to 3.2 | About half is to find, verify and bisect a row of positions for each word of each candidate, and to move those. Only [positions beside the postings](positions.md#the-options) would end that. |
| A wildcard in a title | 2.4 | The dictionaries were walked on disk, so the words were not in memory. We did not find out why. With 10 GB, their allowance may be full. |
| Scripts | 1.5 to 1.7 | It is flat. No symbol has over 8%. |

Typos were not changed, and the main job's kinds were not timed again at 10 million listings.
