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
- After a `pattern_replace` character filter, the parts that `word_delimiter_graph` makes of a changed word have the whole word's offsets. Terms and positions agree with OpenSearch's. It is not mended.
