# Searches of a title and a description

> **In short.** The pass of a long text waits for the threshold, and then often only counts. Phrases are decided best first. Columns of wide rows are copied into memory as searches read them.
> No format changed. Phrases of common words remain several times as dear as on OpenSearch.

**The problem.** Half of [a shop's kinds of request](../../bench/storefront/README.md) sit on a `multi_match` of a title, a brand and a description. At a million products ten kinds took over 1.5 times OpenSearch's CPU.
A description's lists cover nothing. So its pass probes for every other word, and reads each match's length and facets from the row.

I expected the fixed cost of a step to lead the profile. It did not. One instruction, the prefetch of a row's record, took 14 to 19% of a plain search and of a `cardinality`, and the record's checksum 7% more.
The plans showed the rest: a description's pass scanned 179,000 postings for a page that the title's pass, running beside it, was filling with far higher scores.

## What changed

| Change | Why |
| --- | --- |
| A long list of a second text is a stage of its own | It then has a threshold, and often the count has reached its limit. It costs one more round trip where the pass is still needed. |
| A pass that cannot reach the threshold only counts | It fetched frequencies that could not matter. |
| Lists of the same word are known together | A word that was also in a boosting phrase was a second list, so the description's pass kept the title's phrase in its bound. |
| A count orders its passes by their probes, and drops lists that the page found empty | With the longest first, each of its postings was probed for every word of every text. |
| Copies of columns | A length is one byte, in a record that fills a line of the cache. |
| Each clause reads rows only for what the earlier ones left | A nested record was decoded even where the columns had ruled the document out. |
| `top_hits` takes its total from its bucket | Each bucket's search counted all of its matches again. |
| Phrases go best first, and ask about their two rarest words first | A boost fetched positions for the whole sample before there was a threshold. |
| Positions are searched as they are stored, 64 bytes at a time | Unpacking every number of a row took 16% of a phrase. |

## What it gained

CPU for a request in ms, at a million products in 4 groups, with the same 8 to 60 requests on the same data. The machine had two to five times as many runnable threads as cores, so the two runs after the change differ widely.
That build also had its gateway at `opt-level = 1`. The changes were built and measured together, so **what each gains by itself is not known**.

| Kind | Before | After, two runs | OpenSearch |
| --- | --: | --: | --: |
| All words in one of three texts | 8.1 | 3.6 and 6.5 | 9.4 |
| The same, with a phrase as a boost | 26.8 | 7.2 and 3.9 | 9.5 |
| With a nested filter | 20.3 | 12.2 and 13.4 | 6.0 |
| With inner hits | 22.6 | 9.2 and 8.9 | 8.1 |
| With a `date_histogram` | 21.3 | 11.6 and 8.6 | 16.2 |
| With metrics in buckets | 24.2 | 15.8 and 18.5 | 12.7 |
| With `top_hits` | 45.3 | 26.8 and 30.7 | 14.5 |
| With nested facets | 56.3 | 30.6 and 53.1 | 29.2 |
| With a script's score | 14.5 | 24.4 and 17.2 | 12.2 |
| Sorted by a script | 19.9 | 17.4 and 14.9 | 8.1 |
| A phrase in the description | 146 | 111 and 95 | 17 |
| A common phrase with a facet | 138 | 101 and 116 | 28 |

A script's score gained nothing, and may have lost. Its largest cost is the interpreter, which runs for every match.

**My wrong guess** was that phrases would become 2.5 times as cheap. With the unpacking gone, 30 to 40% of their time is loading, verifying and searching the arrays themselves: two or three lines for each word of each candidate,
of which one number is wanted. Only [positions beside the postings](positions.md#the-options) would end that, and they are a new format.

## Copies of columns

Codes beside a description's postings would serve better, but they cost bytes for each of some 70 postings of a document. A copy costs them once for each group.
It is made 4,096 rows at a time, each chunk after 512 reads that it could have served, so a column that is seldom read is never copied. Records under 32 bytes share their lines already, and get none.
Nothing is evicted: a copy goes with its segment, and once [the allowance](../../docs/overload.md) is spent, further columns are read from the rows.
