# Q6: `search_as_you_type` and `index_prefixes` missed prefixes

An independent test of clients found that "oak c" did not find "oak crate" once 50 other words began with c, and that a `prefix` of two words found nothing.

## The cause

OpenSearch indexes the prefixes of such fields as terms, so `max_expansions` plays no part. We searched them as plain texts, and dropped `index_prefixes` as mere tuning.

## The fix

| Option | |
| --- | --- |
| Index the prefixes | Up to 20 more postings a word, and nothing that is already indexed would be found |
| Make the phrase a prefix of a shingle | No limit, but every hit scores 1, and the field itself is not highlighted |
| **Complete the phrase with all the words that can end it** | Chosen. Nothing is indexed anew, and answers with few completions stay as they were |

In a `search_as_you_type`, the dictionary of `._2gram` tells which words follow "oak", which are far fewer than all that begin with c. A `prefix` is looked for among the shingles.
`index_prefixes` is kept as an option for searches from cluster version 9 on. Mappings from before then have lost it, and get it back when they are put again.

The tests are in `crates/epochal/tests/api/prefixes.rs`, with the counts that OpenSearch 3.9 gave.

## The cost

A phrase with many completions takes longer, and one with over 16,384 is refused. Scores are those of a phrase, and not of OpenSearch's indexed prefix.
A `prefix` that ends in several spaces does not find the last word of a text, as OpenSearch's padding has it do.
