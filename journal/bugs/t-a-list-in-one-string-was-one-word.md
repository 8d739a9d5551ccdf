# T: An analyzer's list in one string was one word

**How it showed.** Found by a tester of clients and connectors, with `testing/reproducers/search/list_in_one_string_is_one_word.py`. `"stopwords": "the,and"` stopped neither word, in silence. OpenSearch stops both.

**The cause.** A string where a list is wanted was taken for one item. OpenSearch cuts it at its commas.

**The fix.** A new definition has such strings made into arrays before it is read and kept, and so have the stages that `_analyze` spells out. An index that exists keeps its analyzers,
as its postings are removed by deriving them again. A restore cuts nothing, so every backup comes back as its index was.

**The test.** `a_list_in_one_string_is_cut_at_its_commas` failed without the fix. The script holds.

**What it cost.** `GET _settings` shows an array where OpenSearch shows the string. An index that `de33e19` made keeps its one item until it is made again.

## Attacked

Testers found that a template of `de33e19` with `"synonyms": "sofa, couch"` lost that rule in a restore, since cutting leaves two that do nothing (`restored_old_template_loses_its_synonyms.py`).
That form was never offered. It now gets a 400 that asks for an array, and so a restore reads it as it was. `a_rule_of_synonyms_outside_an_array_is_refused_but_restored_as_it_was` failed without this, and the script holds.
The cost is that `PUT /index` under such a template gets that 400 too, until the template is put again. Writes still create their indexes from it.
`import --from` an index of `de33e19` lists such synonyms as what it cannot take, and cuts its other lists as OpenSearch would.
