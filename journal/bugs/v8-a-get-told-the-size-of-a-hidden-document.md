# A get told a key with a filter the size of a hidden document

A reading of every limit and error that such a key can reach found this. An `_mget` that named one hidden document 3,000 times got a 400 for its memory, and a 200 if the id was absent.
With a `_source` filter, that measured any one field.

## The cause

`Reader::get` fetched all the documents, was charged for them, and only then dropped the hidden ones.

## The fix

It first finds the visible ids, and fetches only those. The test is `a_key_with_a_filter_is_not_charged_for_the_hidden_documents_that_it_asks_for`, which failed first. The fix costs nothing.

## The other limits

This also settles the leads on keys, together with [X1](v8-x1-a-revoked-key-still-read-and-wrote.md), [X2](v8-x2-refusals-told-of-hidden-terms.md) and [the rethrottled switch](v8-a-write-key-rethrottled-a-switch.md).

| What can refuse a read | Does it depend on what is hidden? |
| --- | --- |
| Clauses, expansions, levels and all else in `dsl` | No. They are counted before any term is looked up. |
| Buckets, further searches, the values of a `collapse`, a million documents to read or to sort by a script | No. They count matches, and every search has the key's filter. |
| The engine's 120 levels. A fuzzy word is rewritten to a deeper query if some document has it | It would, but cannot be reached. A query string shares the 30 levels of the query around it. Six kinds of wrapper around four kinds of brackets gave the same status for a word that exists and for one that does not. |
| A script | It is refused, or runs only on matches. |
| A conflict of versions in a get, and a lookup | No. A hidden document is absent by then. |
| The request's memory | Yes, by the terms of patterns. That limit is blurred. |
| A step's memory, on its replica | Yes, by the number of distinct values that a faceted field has in a segment. The client cannot choose which are counted. |
| The `timeout`, and the 429 of a long search while 64 others run | Yes, as the time itself does. |

The last three cannot be closed while dictionaries are shared, since any threshold on a cost can be padded up to. The manual says to give each tenant an index where that matters.
