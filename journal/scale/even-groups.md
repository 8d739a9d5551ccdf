# Groups of even size

> **In short.** While an index is small, some fairly common words move whole from its largest groups to its smallest. That halves the largest group's excess.

**The problem.** [At 400 million listings](the-peak-for-half-an-hour.md#what-limits-it), the 13 groups' lists took 10.6 to 12.1 GB, with a mean of 11.2, while their rows all took 5.1. The largest paged first, and held up most searches.
Placements evened out writes, and four fifths of those are tags' postings, which take a byte or two. The bytes are in the words' and categories' postings, which take some twenty. And 240 shards give six groups 19 and the others 18.

| Option | Verdict |
| --- | --- |
| Choose a number of shards that the groups divide | Groups come and go. It would mend only a third of the spread. |
| A table of which group has each shard | It is a new format, and changing it is a regrouping. |
| Cut more words into pieces | Each piece costs the word's searches a step. |
| **Move whole terms** | **Chosen** (`heat/advice/sizes.rs`). A whole word costs a search nothing elsewhere, and takes no mark. |

Samples now count covering postings by shard. Once the hot terms and [the heavy words](../search/dealing-out-words.md) are placed, each move is the one that most lessens the squares of the sizes.

| `search_cost --listings 1000000 --all --tight`, once each | Terms placed | The largest group's lists, over the mean | The smallest's |
| --- | --: | --: | --: |
| Before | 29 | 1.070 | 0.941 |
| After | 53 | 1.034 | 0.966 |

The second run also had two marks fewer. A sample of 16,000 versions tells a group's size to about 1%, so the largest of 13 cannot get much below 1.02.

At 400 million, two minutes after the load, each group's smallest replica took 14.7 to 15.3 GB of page cache. Merges under way made others up to 1.4 GB larger.

## What went wrong

- **The advice went in a circle** in the test that tries 3,000 kinds of traffic, for as long as sizes were also evened out under searches. A busy group sheds terms by its own rule. Now an index that is searched is left to that rule.
- **Moved terms would have gone home as cold,** since they are not hot. One now stays for as long as samples name it.

## Not done

Nothing new evens out CPU. The words that move are light, and a group's work is that of its heavy words and of the popular queries, which no document foretells.
