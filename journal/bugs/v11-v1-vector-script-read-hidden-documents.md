# V1: a script of vectors read the documents that a key's filter hides

An independent test of vectors found that a key whose filter had a script or a `knn` got a hidden document's fields in the text of an error.

A script of vectors is run beforehand, among the documents that pass the simple clauses around it. The key's filter was just one more clause, and no simple one. `Reader::rewrite` also passed the error on unmasked.

The filters of a key and an alias now go down apart from the query, as `Groups::bounds`, and every such run is within them. Their own vectors are resolved first and without bounds, or a filter with a `must_not` would pass all that it had not been worked out for.

The test is `no_script_of_a_key_is_run_on_a_document_that_its_filter_hides`: five kinds of filter, a script in 42 places, and no answer may change when a hidden document is added. It holds at every cluster version, and costs a key with a scripted filter one more run of that.

One route stays open. If the key's own filter is a script that fails for a hidden document, the status tells whether the key's query has matched that one. To hide such a document would turn a documented 400 into silence, and to try the filter by itself would scan the index for each search. `a_filter_that_fails_for_a_hidden_document_tells_nothing_of_it` is expected to fail.
