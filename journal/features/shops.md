# Shop programs and merchandising

**The problem.** Magento, Shopware, Searchkick and Wagtail were refused at their first request, one option at a time. A shop also changes synonyms daily, wants suggestions as a customer types, and gives each seller a view of only their own listings.
Options below were weighed and not measured, unless a figure is given.

## Choices

- **A refusal names every obstacle of a definition at once.** One at a time made a port take a round for each.
- **`k1`, `b` and norms belong to a field and travel with each term's weight.** Bounds are computed by the same function as scores, so pruning needed no second formula.
- **Analysis may change only where no stored field was indexed with it.** A deletion finds its postings by analyzing the old version again, so another index analyzer would leave postings behind. Search analyzers change at one epoch. Closing and opening is accepted for the programs that do it.
- **A key's filter is applied by the `Reader`, not by endpoints.** Each way of reading either applies it or is refused, and an endpoint is refused to a limited key until it is listed. What tells of all documents (`explain`, the `term` and `phrase` suggesters, `more_like_this`) is refused. Scores still use the whole index's statistics.
- **Keys that are added without a restart live in the catalog.** Each request with one waits for a fresh watermark, so a revocation holds at once on every gateway. A cache would have saved that round and left a window.

## What failed

- With `b` at 1, the bound for an empty text was infinite, and times a frequency of 0 was not a number. So a search of two words dropped hits that had only one. Recorded conversations did not show it; `testing/differential/shops.py` did, in 5 of 1,500 searches. A length is now at least 1.
- Giving a weight a `Since` field broke two places that measured a query by writing it as JSON, so `inner_hits` answered 500. They now go through `epochal_compat::measure`.
- After a `pattern_replace` character filter, the parts that `word_delimiter_graph` made of a changed word had the whole word's offsets. Lucene asks whether the word still has as many characters, and we asked about bytes. Shopware replaces a comma with a sign of three bytes.
- A limited key's write was checked against one catalog and aimed by a later one, so it could follow an alias to an index that the key did not cover. It is now checked by each catalog that gives its targets, which the coordinator verifies as it seals. That also spares a round.

## The scores of corrected phrases

They counted a word once in each document, where OpenSearch counts every occurrence. No count of those is stored.

| Option | |
| --- | --- |
| Store the count with each term | A new format, and more work for every edit, for a rare request |
| Refuse the suggester | Magento sends it |
| **Read the postings' frequencies** | Chosen. OpenSearch's scorer walks the postings too. A block is decoded only if it has a repeat, and a step reads at most 131,072 postings |

It was not timed, and a word of 40 million postings takes 300 steps in a row unless it is split. OpenSearch's own scores depend on its segments: with one it smooths by the number of different words, and with several by that of documents.
The first would need a walk through the whole dictionary, and a live shop has several segments, so we give the second. I blamed the segments for a gap of 12 to 25% on twelve documents, but
OpenSearch had counted their nested objects as documents. I also guessed that a single generator keeps all of its candidates. It keeps `shard_size`, as 3 of 1,200 searches showed. And a candidate that a `post_filter` changes is kept by its spelling, though scored as a real word: 2 of 3,000.

`more_like_this` was said to weigh `boost_terms` otherwise. Generated searches showed no such difference. A document that is spelt out did differ: OpenSearch takes all of its fields, whatever `fields` says.

The eight new languages were compared on 5,000 to 12,000 words each, from the translations of Debian's programs. Arabic, Catalan, Czech, Romanian and Turkish agree on all, Lithuanian on 99.8%, Brazilian on 99.8% and Greek on 94.2%.
Those stemmers stay as they are, since a deletion finds its postings by stemming the old version again. Lucene's Greek stemmer would have to be a new one beside Snowball's.

## Scripts in aggregations

Shopware asks for the `stats` of a price script with its listings, so fetching every match to the gateway would not do. The script runs in the pass, on matches alone, and its values go into the counters that a column's do.
A tree runs no script, so inside buckets each bucket takes a search. A bucket that a script made has no filter, so only pipelines can be inside it. Those work on the finished buckets and not on the answer's JSON, which would have respelled the numbers in `top_hits`.

`combined_fields` was left out. BM25F adds up the frequencies and the lengths of several fields, which no score of the engine does, and an approximation by `cross_fields` would have differed silently. A stored template needs its language in the catalog, which is a new format.
