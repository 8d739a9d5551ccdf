# B15: A search of several indexes refused mapped fields

**How it showed.** `nested`, the queries on points, `terms_set` and score functions got a 400 that said that their field was not mapped, as soon as an alias had
a second index: `testing/reproducers/search/several_indexes_refuse_mapped_fields.py`. A raised `max_result_window` was not obeyed either.

**The cause.** The search was first compiled against an empty mapping, only to learn its size, order and limit.

**The fix.** Those come from the body. The search is compiled only against each index.

**The test.** `a_search_of_several_indexes_goes_by_the_mapping_and_settings_of_each`.

**What it cost.** Nothing.

## Attacked

Some 170 searches of indexes with equal and with different mappings were compared with OpenSearch 3.9, with highlights, inner hits, rescorers, filters and pages.
Those that it answers in full agreed. Sorts, aggregations, `collapse` and `suggest` are refused by name, as before.
