# Scoring by the statistics of several indexes

**Decided:** under `dfs_query_then_fetch`, each index first gathers the statistics of the words that its own query scores. The sums then take the place of its own (`search/gateway/pooled.rs`).

## The problem

`search_type` was among the options that only steer OpenSearch's shards. That is true of one index, whose statistics are exact. Over several, each scored by its own, so two equal
listings behind one alias scored far apart. In 500 random searches of 25 kinds over three small indexes, 457 had a score that differed from OpenSearch 3.9's by more than 1e-4.

## The options

| Option | Verdict |
| --- | --- |
| Refuse the parameter | Clients send it for just this reason, and there is no other way to get it. |
| Whenever an index weighs a word, ask all the others about that word | It needs no first phase, but takes steps in the square of the indexes. It is also not what Lucene does, as below. |
| Run each search twice, and record the weights of the first run | It doubles the cost, and misses the parts that a run skips, such as a rescorer of an index without hits. |
| **Walk each index's query, count its scored words, and add up** | Chosen. It takes a step or two for each clause and index, and no new message. |

The second option was the first plan. Lucene adds up only what each shard's own query asks for, and that shows in three ways:

- An index that stems `running` to `run` gets no count of `run` from an index that looks for `running`.
- The spellings of a fuzzy word are each counted as the commonest of them *in that index*, and those counts are added. The same goes for `cross_fields`.
- An index whose query can match nothing adds nothing, not even its number of documents.

A group cannot weigh a word by itself then, so every weight is fixed as the query is compiled, as it already was inside a `min_score`. The statistics ride on the `Reader`. So explanations,
rescorers, top hits and inner hits get them without knowing. A scroll keeps the numbers of all its indexes in its id, and gathers again for each page, at its pinned epoch.

## Results

| Build | Searches of 500 that differ, with the parameter | Without |
| --- | --: | --: |
| 0.9 | 457 | 13 |
| The first try | 27 | 13 |
| Now | 11 | 13 |

The first try took only `Query::None` for a query that matches nothing. A `match` of an unmapped field compiles to the best of no queries, so an index without a required field still added its documents.

All that are left have one word twice, once exactly and once with a typo allowed. Lucene merges those two clauses, with or without the parameter, which is a listed difference.

As with any score, the statistics are of whole indexes, whatever the filter of an alias or of a key. An index that a key does not cover is not searched, and so adds nothing.

## Indexes that lack the words

Six of 650 other random searches still differed, and the guess was that OpenSearch rewrites them for each shard. The searches had not been kept. So the indexes were made tiny, with 8 to 200
documents each, where one often lacks a search's words. Then 48 of 1,500 differed, none of them without the parameter. OpenSearch's `explain` gives the counts that it used, which showed these rules.

| An index | OpenSearch adds | We added |
| --- | --- | --- |
| Has no word to finish a phrase's prefix | Its documents, and the earlier words | Nothing. This one was plainly wrong: the score was not that of one index either. |
| Has none of a phrase's words | Nothing, unless a synonym makes it a query of spans | Its documents |
| Has no spelling of a required fuzzy word, even in a filter, or of one that allows no edit | Nothing for the whole `bool` | The other clauses |
| Has only spellings so unlike that they score 0 | Nothing for those | Their counts |
| Has the words of the negative side of a `boosting` | Those too | Nothing |
| Has no number, date or point in a required range | Nothing for the whole `bool` | All |

All but the last are now as in OpenSearch. The last is a listed difference: Lucene goes by the extremes of a shard's points, which include deleted documents, so its score depends on when segments were merged. Ours is that of one index.

Two guesses were wrong. A phrase prefix without completions does not rule its `bool` out, since OpenSearch hides that from Lucene's rewriting. Nor does a `nested` query whose inside is ruled out.

`testing/differential/pooled.py` is that comparison.
