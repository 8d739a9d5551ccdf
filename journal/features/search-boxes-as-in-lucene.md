# Search boxes and synonyms as in Lucene

This replaces the choice of [Q6](../bugs/v8-q6-search-as-you-type-missed-prefixes.md) not to index prefixes.

## The problem

With a real catalogue, 94 of 10,560 searches scored otherwise than in OpenSearch. Three wrong answers of shingles and synonyms were open, and [109 of 450 searches](../bugs/v8-a-synonym-that-ends-in-a-stop-word-is-dropped.md) with `stop` were only partly traced.

`testing/differential/catalogue.py` makes these kinds. With 0.9, 1,438 of its 9,000 searches differ, beside those of listed differences. Even without synonyms 67 of 500 do.
OpenSearch's `_validate/query?rewrite=true` and `_analyze` showed each cause, and its source and Lucene's explained them.

| Cause | Cure | It needs a new index |
| --- | --- | --- |
| `._index_prefix` is a field like any other there. `*` includes it, and a prefix in a `query_string` or a phrase scores by it. | Index it | Yes |
| An exact phrase in a `search_as_you_type` is looked for among its longest shingles. | `Query::Delegated` | No, unless its analyzer adds words |
| An unfinished phrase with a synonym of several words is one span, whose distinct words count once. We summed a phrase for each reading. | `Query::PhrasePrefix` | No |
| With a `slop`, even the synonyms of single words are then phrases of their own. | The same here, within the limit on clauses | No |
| A `match_bool_prefix` then takes the last synonyms for unfinished. | The same here | No |
| Lucene never looks for a gap at the end of a synonym. | Drop it | Yes |
| Both filters of synonyms close the gap before a word that they replace, and fit a rule across gaps. | The same here | Yes |
| Lucene's shingles go by increments of position, and so by the order of synonyms. | `search_box.rs`, and `WordFilter::OrderedSynonyms` | Yes |

The last three are the 109 of 450. With `stop` before `synonym` in both analyzers, 227 of 500 differ in 0.9, and 50 with the other order, which is about what any analyzer has.
Indexing the prefixes, copying the shingles and dropping a rule's last gap left 73 of the first, in a run without norms. Closing the gaps left none. One token more or less changes a field's mean length, and so every score in it.

The order of shingles also explains why OpenSearch [finds "tv television set"](../bugs/v9-a-text-with-indexed-synonyms-misses-its-own-shingles.md): the last "tv" begins no shingle, its increment is lost, and "television set" falls back by one position. That is luck, and we have the same luck now.

## The options for prefixes

| Option | |
| --- | --- |
| List the difference | It can be had from a snapshot, so it is no artefact. |
| Work the statistics out from the dictionary of shingles | The mean length counts every prefix of every shingle, so each search would read the whole dictionary. Not built. |
| **Index them** | Chosen. It also pads the end of a text, which mends [the repeated last word](../bugs/v8-a-prefix-with-two-stop-words-missed-the-end.md). |

This is the CPU of one process of a debug build on three cores of a busy machine, with 20,000 titles of six words. Each rule ran three times, by turns.

| | Earlier rules | Version 10 |
| --- | --- | --- |
| Indexing a title | 23 to 27 µs | 59 to 81 µs |
| A `bool_prefix` of the three fields | 1.4 to 1.6 ms | 1.0 to 1.1 ms |
| A `phrase_prefix` | 1.8 to 2.2 ms | 1.4 to 1.6 ms |
| The longest text that was taken | 200,000 words, the most tried | 50,000, and not 100,000 |

So a restore must not bring the new rules, or it would refuse what a cluster held. They belong to the index, and not to each field as those of version 9 do, and a backup records them.
Prefixes get no positions. They would have given every title positions, and taken them from any text of over 3,000 words.

A phrase lies in one field here, while OpenSearch's ends in the field of prefixes. So its last word is still completed from the dictionary, and a boost gives it the rarity of the prefix.

## Wrong guesses

- The first try gave the prefixes norms, and 61 of 500 plain searches still differed. OpenSearch omits them.
- A list of synonyms of which only one is left was kept as a rule. It then closed a gap that Lucene leaves.
- Lucene's shingles have no bound, and a test with 20 synonyms for each of 3,000 words was refused. Such a text falls back to the bounded shingles of version 9.
- A delegated query found nothing inside `nested`, which prepares its terms before the rewriting.

## What is not copied

[The manual](../../docs/compatibility.md#searches) lists these. About one search in 150 meets one, in a catalogue that is full of synonyms.

Most are bugs by which OpenSearch misses a text's very words: a phrase that ends in a stop word, a graph from which `stop` has taken a word, and the readings of shingles. These could be copied, but users would lose hits that 0.9 gives them.
`cross_fields` analyzes its text for whichever field a hash map gives first, so over all fields "red" found no title at all.
[A later trace](../bugs/v10-synonyms-beside-stop-words.md) cured those of them that were ours.
