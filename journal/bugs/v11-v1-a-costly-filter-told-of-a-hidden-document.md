# V1: a costly filter told a key of a hidden document

An independent test of keys found that if the script of a key's filter passed the limit on its cost for a hidden document, a search got a 400 exactly when it matched that one, and a get of it got a 400 and no 404.

[Other failures hide their document](v11-v1-vector-script-read-hidden-documents.md#the-filters-own-script). This one always ended the pass, since runs share a credit, so that a document can fail for what earlier ones have cost.

The scripts of a key's filter are now `is_limited_by_document`. Each run begins with the full credit, so its outcome depends on its document alone, and one that passes the limit fails like any other. To hide a document and keep the shared credit would have hidden sound documents that came after a costly one, which would have been both a wrong answer and a leak.

The tests are `filter_that_passes_a_scripts_limit_tells_of_a_hidden_document.py` and `a_filter_that_fails_for_a_hidden_document_tells_nothing_of_it`.

The flag goes with each step, so it takes cluster version 11, and the 400 stays until the upgrade is finished. A filter that is costly for many documents now runs until the search's timeout, where it failed early. Only an operator can write one.
