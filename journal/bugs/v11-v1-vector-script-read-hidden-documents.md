# V1: a script of vectors read the documents that a key's filter hides

An independent test of vectors found that a key whose filter had a script or a `knn` got a hidden document's fields in the text of an error.

A script of vectors is run beforehand, among the documents that pass the simple clauses around it. The key's filter was just one more clause, and no simple one. `Reader::rewrite` also passed the error on unmasked.

The filters of a key and an alias now go down apart from the query, as `Groups::bounds`, and every such run is within them. Their own vectors are resolved first and without bounds, or a filter with a `must_not` would pass all that it had not been worked out for.

The test is `no_script_of_a_key_is_run_on_a_document_that_its_filter_hides`: five kinds of filter, a script in 42 places, and no answer may change when a hidden document is added. It holds at every cluster version, and costs a key with a scripted filter one more run of that.

## The filter's own script

If the key's own filter was a script that failed for a hidden document, the status told whether the key's query had matched that one, since a script counts only where the other clauses let it.

Such a document is now hidden. The search for failures that decides on the 400 of any other script becomes a `must_not` of the filter, so a failure under a `must_not` or a `min_score` hides its document too. Nothing new is sent to the groups.
To try the filter by itself would have kept the 400, but would scan the index for each search, and let one bad document fail all of a key's searches. A script of vectors is run beforehand in any case. It is now always run on its own, so it fails for every query or for none.

The test is `a_filter_that_fails_for_a_hidden_document_tells_nothing_of_it`. The script of a key's filter now runs twice for a candidate, and one of vectors is no longer narrowed by the query. A script that is too costly still fails its search, which like its time and memory depends on the whole index.

Both of those were mistakes: see [the refusal in a large index](v11-v1-a-filter-of-vectors-read-nothing-of-a-large-index.md) and [the costly script](v11-v1-a-costly-filter-told-of-a-hidden-document.md).
