# V12: a nested `knn` that was filtered by a `query_string` found nothing

An independent test of vectors found a 200 without hits. Such a filter may not name the objects' fields, but those were looked for in its JSON, which misses a text, a pattern, a script and a `wrapper`.

From cluster version 11, the compiler notes each name as it looks it up, and the search gets the documented 400. A pattern that fits other fields too means those. The test is `the_filter_of_a_nested_knn_is_refused_however_it_names_the_objects`.
