# E17: An unquoted `1.10` in a query of a keyword meant `1.1`

**How it showed.** It was left over from [A5](a5-numeric-ids-became-one.md). A `_delete_by_query` for the keyword `1.10` deleted the documents with `1.1`.

**The cause.** A request's JSON becomes a tree that has a double for such a number, and the keyword was that double written out again.

**The fix.** Seven numbers were put to OpenSearch 3.9 in 17 forms of query.

- `prefix`, `wildcard`, `regexp` and both query strings take the number as it was written. Now they do here.
- `term`, `terms`, `range`, `fuzzy` and the `match` queries find `1.1` there too. They write the double as Java does, so `1e10` is `1.0E10` and `-0` is `0`. Now they do here.
- A request that writes by a query gets a 400 if a number would be looked for in a text or a keyword otherwise than it was written. Numbers and dates are not affected.

A long integer keeps its digits everywhere, as before. So does a fraction beyond 2^53, which OpenSearch rounds: see A5.

**The test.** `an_unquoted_fraction_finds_the_keyword_that_opensearch_finds_but_chooses_no_writes`.

**What it cost.** That refusal, and one more scan of such a request's body. No format changes.

## Attacked

Seven numbers in 14 more forms were put to OpenSearch 3.9. They agree, except in a keyword that is itself called `prefix`, `wildcard` or `regexp`: there the long form of `term` or `match` looks for
`1.10` as it was written, where OpenSearch finds `1.1`. That was seen with `regexp`, and [is fixed](e33-three-small-differences.md).
