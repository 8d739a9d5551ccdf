# V1: a key's filter of vectors read nothing of a large index

An independent test of keys found that a key whose filter had a script of vectors got a 400 for every read, even a get, once the script had over 100,000 documents to score. 0.10 answered those reads.

[The fix of a leak](v11-v1-vector-script-read-hidden-documents.md#the-filters-own-script) had caused it. That ran such a script on the whole index, so that its failure could not depend on the key's query, and so met the limit on listed values.

The script is again run only on what passes the simple clauses of the query, by `key_filter_without_vectors`. But now nothing that it meets there can change the status. A document for which it fails is hidden, as for any other script, and no count refuses it: that would have told whether the query matched 100,000 hidden documents or one more. A script inside it, or inside the filter of a `knn`, hides its failures too, where it failed every read.

To lift only the limit would have made each get score the whole index. To narrow only above the limit would have brought the leak back there.

The tests are `key_with_a_filter_of_vectors_reads_nothing_of_a_large_index.py` and `a_filter_that_fails_for_a_hidden_document_tells_nothing_of_it`.

A broad search of such a key, or one with vectors of its own, still scores all that the filter's simple clauses pass. Only its timeout and its memory bound that. A failure hides a document even where another script beside it would have kept the script of vectors from that one, which shows only under a `should` or a `must_not`.
