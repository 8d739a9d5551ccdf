# A word in several texts

**Decided:** a new index keeps a word of all its texts in one shard, and where the best text gives the score, each pass keeps to its own text. Blocks are not fetched to be intersected.

## The problem

"All words in the title, or all in the brand, or all in the description" had a driver in each text. A posting knows only its own text's words, so each pass probed the other texts' lists for nearly every candidate, in up to five other groups.

## The options

| Option | Verdict |
| --- | --- |
| **Hash a text's word without its field** | Chosen, for indexes that are made at version 10. Older ones keep their places, since a change would move every term. |
| Move a common word's texts together too | Left. `heat` splits and deals out each text's list by itself, so the commonest words still part. |
| **Each pass overlooks the other texts** | Chosen (`search/gateway/fields_apart.rs`). A document that matches by another text is found by that text's pass, and the gateway keeps its best hit. It needs a `tie_breaker` of 0. |
| Fetch compressed blocks, and intersect them | Not built. A list that is shorter than its candidates is fetched already, and for a longer one the blocks are more bytes than the candidates. A probe now gallops through both sides. |

## Results

One node with 13 groups and 1 million listings with descriptions. The answers were the same. The machine was crowded, so trust the counts.

| Kind | Calls before | In one shard | And apart |
| --- | --: | --: | --: |
| `several_fields` | 11.2 | 7.5 | 6.8 |
| `phrase_boost_in_fields` | 24.3 | 19.0 | |
| `collapse` | 12.4 | 7.8 | |
| `eight_facets` | 17.9 | | 11.8 |
| Two common words | 27 | | 14.7 |

Two common words moved 40,000 candidates for 114,000, and took half the CPU. Three moved 75,000 for 115,000, and took as long as before.

`differential` agreed with OpenSearch on 20,000 new searches (seed 6310), with these changes and those for [prefixes](keystrokes.md#wide-prefixes) and [facets](facets-one-by-one.md).

On the way I found that with three texts, the title's pass ran beside the description's, which so had no threshold. The stage had been cut before the second text, and is now cut before the last.

## Where the work is at 400 million

In 2,503 profiled searches of `peak.toml` at `c619ccb6`, the dearest 60 did half of the steps' work. They are exact facets of a common word, and a common word beside a tag of some hundred thousand listings.
For the second, a posting of the word costs 3 to 14 ns, and one of the tag 150 to 400, since it is probed for. So the other driver would be no cheaper. Only a tag's list that knows its titles' words would be.
