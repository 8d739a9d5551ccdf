# T: `default_search` was passed over

**How it showed.** Found by a tester of clients and connectors, with `testing/reproducers/search/default_search_is_passed_over.py`. In a copy of an index with n-grams in `default` and plain words in `default_search`,
`table` found "teak chairs", and `_delete_by_query` deleted it.

**The cause.** A search took the field's `analyzer` before the index's `default_search`, where OpenSearch takes it after. And OpenSearch shows `"analyzer": "default"` on every text of such an index, so every text of a copy had one.

**The fix.** The order is OpenSearch's. `cross_fields`, which had its own copy of the rule, groups fields by the same name.

**The test.** `the_default_for_searches_comes_before_the_analyzer_of_a_field` failed without the fix. The script holds.

**What it cost.** See below.

## Attacked

Found by a tester of this fix, with `testing/reproducers/upgrade_changes_the_search_analyzer.py`: the new order held for every index. So during an upgrade two gateways gave 30 hits and 0 at one epoch, a scroll ended
after 10 of its 30 hits, and an index that had worked stopped finding its words.

The order at a search is the old one again. A text that is mapped with an `analyzer` is now given `default_search` as its `search_analyzer`, which gateways of `de33e19` honour too. Older fields, and restored ones,
are searched as they were. An older index's analysis settings can also be sent again unchanged, which the cutting of lists had made a 400.

`an_older_field_keeps_its_analyzer_for_searches_and_a_new_one_names_the_default` tests this, and the script, which failed, holds. The cost is that `GET _mapping` shows that `search_analyzer`, and that a field which
`de33e19` mapped keeps the old order until it is reindexed.

A second tester found that a restore then read every template as an old one, so the indexes that writes made from it lost their synonyms and their cut lists (`restored_template_searches_otherwise.py`).
A restored template is now read as a new one unless that is refused. `a_restored_template_gives_the_analyzers_that_it_gave_before` failed without this, and the script holds.

A template that `de33e19` stored keeps the old order for the indexes that writes create, until it is put again or restored. While old gateways serve, they group a new field otherwise in `cross_fields`,
and refuse the mapping that made it if that is sent again.

## The default for phrases

The same tester found that `default_search_quoted` was accepted and never used, so `"the who"` also found "doctor who" (`default_search_quoted_is_ignored.py`). It was never offered, and now gets a 400 that names it,
as `search_quote_analyzer` does. A restore still takes it. `a_default_for_phrases_is_refused_except_in_a_restore` tests that, and the script holds.
[A second reader](../testing/bugs-found.md#from-8964f84-to-5cb3f23) saw both of these tests fail without their fixes.
