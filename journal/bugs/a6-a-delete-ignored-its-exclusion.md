# A6: A delete ignored what it was told to leave

**How it showed.** `_delete_by_query?q=NOT _index:keep` deleted everything, and so did `/logs-*,-logs-kep/`:
`testing/reproducers/by-query/delete_by_query_ignores_exclusion.py`.

**The cause.** A lenient query took every refusal for "no match", even one that only said "not supported here". Under a `NOT` that is
"every match". And an exclusion that named no index was passed over.

**The fix.** A lenient query forgives only a *misfit*: a field that no such value could match, as with a word for a number. All other refusals
stand. Three things that used to be swallowed now work, since refusing them would have failed ordinary searches of all fields: date math
in `term`, `terms` and `match`; an `analyzer` on a field that is no text; and a fuzzy word in a `flat_object`. An exclusion must
exist like any other name, as in OpenSearch. Two more ways to widen a delete turned up: `_exists_:"field"` in quotes matched nothing,
and `preference=_shards:0` was ignored, which is now a 400.

**The test.** `a_delete_obeys_an_exclusion_or_is_refused` fails on `de33e19`. The reproducer holds.

**What it cost.** A request that writes by a pattern in all fields is a 400 if one of them is a keyword with only `doc_values`.

## Attacked

Some 110 queries and expressions of indexes were put to OpenSearch, to `de33e19` and to the fix. Exclusions agree, and so do the matches
and scores of `match` and `match_phrase` with an `analyzer` on keywords.

- Searches that had worked were refused: a pattern or a fuzzy word in all fields beside a keyword with only `doc_values`, or in `_id`. A search
  passes over such a field again, and only a request that writes is refused: `a_lenient_search_passes_over_a_field_that_cannot_be_tried_but_a_delete_does_not`.
- An `analyzer` with synonyms of several words failed any search of all fields. Each reading is now tried by itself:
  `synonyms_of_several_words_do_not_fail_a_query_of_all_fields`.
- `DELETE /_index_template/l*,-logs` deleted `logs`, and `DELETE /shop/_alias/l*,-live` and its like in `_aliases` removed `live`. These
  know no exclusions, and now refuse one: `no_alias_or_template_is_deleted_against_an_exclusion`.

All three tests failed before.

## A fuzzy word in a column

**How it showed.** OpenSearch finds a fuzzy word in a keyword with only `doc_values`, and a lenient search here did not: `testing/reproducers/search/lenient_fuzzy_misses_doc_values.py`.

**The cause.** Such a field has no dictionary, and a fuzzy word was only ever replaced by words from one.

**The fix.** The groups try it on the column (`Predicate::Near`), and on the records of nested objects. As in OpenSearch 3.9, every value that is near enough
matches, with score 1, whatever `max_expansions` is. A pattern in a query string is still passed over, and OpenSearch finds nothing by it there either.

**The test.** `a_fuzzy_word_is_tried_on_a_keyword_that_has_only_doc_values`.

**What it cost.** A new predicate in a step, so it holds from cluster version 7. Unless another clause narrows it, such a search reads the column of every document.

**Attacked.** 267 fuzzy searches of fields that are not indexed were put to OpenSearch 3.9, with normalizers, arrays and nested objects. They agree, but that an empty `match` of a text that is not indexed was a 400 here ([fixed](e33-three-small-differences.md)).
The two fuzzy deletions that used to be refused must now spare a match in the column, in `a_lenient_search_passes_over_a_field_that_cannot_be_tried_but_a_delete_does_not`.
