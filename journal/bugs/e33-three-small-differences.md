# E33: Three small differences from OpenSearch

**How they showed.** While other fixes were attacked. Each was put to OpenSearch 3.9 again with its neighbours, some 150 requests in all.

| What differed | The cause, and the fix |
| --- | --- |
| A `match` without words, of a text that is not indexed, was a 400. With `lenient` it ignored `zero_terms_query`. | The field was refused before the text was analyzed. A text without words is now answered, in every kind of `match`. |
| In a keyword called `regexp`, `prefix`, `wildcard`, `index`, `alias`, `ids` or `query_string`, an unquoted `1.10` did not find `1.1`. | The parser took the field's name for a word of the API. It now knows where keys are the client's own. |
| A dotted name could lead through an object that a `_template` makes nested. | Dots stand for plain objects, which OpenSearch does not merge with nested ones. It is a 400 now. |

**The tests.** Nine searches in `corners_of_queries_and_dates_are_opensearchs`, and `a_dotted_name_stands_for_plain_objects_and_not_for_a_templates_nested_ones`. Both failed first.

**What it cost.** That refusal. No format changes.

**Not copied.** OpenSearch refuses some mappings that have both `a` and `a.b`, which are taken here. And it finds nothing for a `match_phrase_prefix` of a text that is not indexed, which is a 400 here like the other kinds.

## Attacked

221 searches were put to OpenSearch 3.9: unquoted numbers in 14 keywords that are named like words of the API, texts without words, and filters under odd labels.
**The fix had broken filters without labels.** In `"filters": [{"ids": {"values": [1.10]}}]` it took `ids` for a label, so the bucket counted the document `1.1`; likewise for `prefix` and `query_string`.
The items of a list now have no labels, which `names_and_long_integers_keep_their_digits` checks.

**`term`, `terms` and the `match` queries of `_id` took an unquoted `1.10` as it was written,** since [A5](a5-numeric-ids-became-one.md). OpenSearch does so only in `ids`, and finds `1.1` in the others. So they now treat `_id` like
[any keyword](e17-an-unquoted-fraction-in-a-keyword.md), at the cost of the same 400 for a write by such a query. The test is `an_unquoted_fraction_finds_the_keyword_that_opensearch_finds_but_chooses_no_writes`, which failed first.
