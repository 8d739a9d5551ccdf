# Q13: Completions missed contexts and ignored options

An independent test of clients found no suggestion for a normalized context, or behind a stop word without separators. Options had no `fields` or `_routing`, and `unicode_aware` was ignored.

## The cause

The suggester took contexts from the source as they were, and wrote its documents by code of its own. The mark of a gap stayed in the terms where the separators did not.

## The fix

Contexts are normalized, and options are described by the code that describes hits. Typos are counted in bytes unless `unicode_aware` is set.
Terms cannot change, since postings are removed by analyzing a document again. So the search finds out where inputs have gaps, and looks for those terms too. That mends existing indexes.

The tests are the four in `crates/epochal/tests/api/completions.rs`.

## The cost

A field without separators takes a round of lookups, and one more for each gap. By default "cafe" is now two typos from "café", as in OpenSearch.
