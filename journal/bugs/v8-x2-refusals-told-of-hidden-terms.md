# X2: Refusals told a key with a filter of hidden terms

An independent test of keys read other sellers' voucher codes letter for letter. A pattern in nested objects was refused once it covered 16,384 terms, hidden ones included, and a bisection found the term at which 200 turned into 400.

## The cause

Dictionaries are those of the whole index. Any limit on what they give is a threshold that a client can search for. We found these:

| What could refuse the search | For a key with a filter now |
| --- | --- |
| The terms of a pattern, or of a range of a keyword without a column, in nested objects | The records of its documents decide, and no dictionary is read. Groups can match a pattern there from cluster version 9 |
| The terms of any other range, pattern, prefix or fuzzy word | No limit on their number |
| The candidates that are read for a phrase or a wide prefix. With a `post_filter` or inner aggregations, hidden ones were counted | No limit on their number, and the key's filter narrows them there too |
| The request's memory, which a client can pad until a few bytes of hidden terms decide | The limit is lowered by a random amount, of up to an eighth, for each request |

A 403 for all patterns would have taken search boxes from these keys. Reading only the visible documents for every prefix would have told nothing, and been too slow for a filter that lets millions through.

## What remains

Time and memory still depend on the whole index. A pattern over very many hidden terms can run out of either, and many requests can estimate a cost, as they can by timing. No single answer is a sharp test any more.

The tests are `a_key_with_a_filter_gets_the_same_answers_however_many_terms_are_hidden` and `a_blurred_limit_refuses_early_and_does_not_tell_by_how_much`.

## The cost

Such a key's nested pattern reads the record of each document that the other clauses leave. Its requests can count on only seven eighths of the memory that others may have.
