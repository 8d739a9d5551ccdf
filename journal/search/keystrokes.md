# Keystrokes and phrases

**Decided:** a prefix is first tried without its lists (`search/gateway/wide_ranges.rs`), and a phrase's words are measured once. A text that is made with `index_prefixes` has terms for those.

## The problem

A prefix has words in every group. So it was surveyed in all of them, and where its lists drove, each pass probed all the other groups. A keystroke took about 30 calls, and one over three texts 126.
Nine of 40 of those got a 429, with no other client.

## The options

| Option | Verdict |
| --- | --- |
| Put the words with the same first letters into one group | It would move every term of every index, and make the groups uneven. |
| Index prefixes for everybody | Every word would have up to four more postings. It is left to `index_prefixes`. |
| **A lone prefix: each group gives its newest documents** | Chosen. Every match scores the same, so the page is the newest. It takes 13 calls side by side. |
| **In several texts: the gateway ranks the newest postings of each** | Chosen. A document's score follows from which of the texts have the prefix. |
| **After words: read the best candidates of those, for a while** | Chosen. The reads are a *trial*, which ends as soon as its rate of success shows that it would take too long. |
| **Then gather a short prefix's postings, and tell the passes** | Chosen. No pass needs to ask anybody. A long one is surveyed as before. |

## Results

One node with 13 groups, through HTTP, by the study's `measure.py`. The machine's load was over 100, so the same plain search took 0.5 to 2.9 ms from run to run. Trust the calls, and take the times as rough.
The changes were measured together, and not each alone, but each row takes only one or two of them.

| Kind | Listings | Calls before | After | CPU before, ms | After |
| --- | --- | --: | --: | --: | --: |
| Plain | 3 million | 1.7 | 1.7 | 0.80 | 0.75 |
| A keystroke | 3 million | 29 | 11.5 | 10.4 | 2.7 to 4.0 |
| of those, a lone prefix | 3 million | 28 | 13 | 10.7 | 2.9 |
| of those, words and a prefix | 3 million | 32 | 9.8 | 9.6 | 3.4 |
| A phrase boost | 3 million | 9.2 | 4.8 | 0.9 to 2.8 | 1.7 |
| `bool_prefix` in three texts | 1 million, with descriptions | 126 | 38 to 45 | 122, and 9 of 40 refused | 19 to 47, and none of 200 refused |

`differential` agreed with OpenSearch on 20,000 searches (seed 6304), before the sweeps of typos and the slabs had joined these changes.
The referee's `kinds`, at 1 million listings, found every answer exact. Without edits and with them, a keystroke took 6.2 and 4.4 times a plain search's CPU, and a phrase boost 3.2 and 1.5 times.
`index_phrases` took a phrase boost from 6.1 round trips to 3.0, for 12% more bytes in the groups. In a `search_as_you_type`, a keystroke takes 1.8 calls, and 1.2 times a plain search's work.

## Terms for `index_prefixes`

Such a text has a hidden multi-field of prefixes, in an index with version 10's rules of analysis. In a test build with 200,000 listings, a keystroke then took 2.6 calls for 9.1, and 1.3 to 1.7 times a plain search's CPU for 2.3 to 2.9.
I expected that to hold at size. [At 10 million listings](../../results/kinds-of-search.md) it takes 2.7 times, since a prefix's list covers no words, and a keystroke still moves 4,000 candidates.

The first patch refused to change the option of a mapped field, which users could do. Now a text keeps the terms that it was made with, whatever its option says later, since they only buy speed.
That left a trap: a restore would have given a text that got the option late one more field, and its documents a higher cost, so that a full index could not be restored. A saved definition therefore lists those texts.

## Wide prefixes

| Change | Why |
| --- | --- |
| A pass that only probes for a prefix takes it for one list (`Place::Everywhere`) | Each group's share was a list of its own, so every candidate had 13 frequencies, and every condition 13 options. |
| Its rounds of nominees go on growing eightfold | The third round took all that were competitive, and each went to every group: a million candidates for one search. |
| In several texts, only the rarest is gathered further, and the groups sift its documents for the others | A brand's prefix is rare, so the best documents lie far back, and all the descriptions' postings were gathered down to there. |
| A lone prefix takes segments by their highest `_seq_no` | A reissue gives old documents high seqs, so the page lay behind all of those. |

## What to do first

**Reissued documents still defeat the bound on ties in several texts.** Ties go by `_seq_no`, and all that a gathered posting tells is that its `_seq_no` is at most its seq.
After a load without edits, a lone prefix in three texts therefore asks for its page up to four times, and takes 65 to 156 calls. Its profile is flat. `Gathering` could skip segments as `NewestWanted` does.

After other words, a trial that fails has read up to 1,000 documents in some 20 round trips before the lists are asked. Those are the dearest keystrokes, at ten times the median.

A phrase boost without positions still takes six round trips, for the weights, the candidates, the reads and the scores.
