# V18: a script of vectors failed for a document that was no match

An independent test of vectors found that `l2Squared` beside a phrase, a typo, a `nested` or a `knn` got a 400 for a listing without a vector, which those ruled out. The cause is that of V1: the script was run among only the simple clauses.

From cluster version 11, a run that fails there, or has too many documents, is repeated among those that pass all the other clauses. Searches that succeeded cost what they did, and the others take two runs.
To begin with all the clauses would have been simpler, but a script among them may itself count on this one.

The test is `a_script_of_vectors_fails_only_for_a_document_that_the_other_clauses_let_through`.
