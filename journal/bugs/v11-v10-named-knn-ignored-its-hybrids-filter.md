# V10: a named `knn` ignored the filter of its `hybrid`

An independent test of vectors found hits without their `matched_queries`. The filter was put into the `knn` after the copy for its name had been made.

From cluster version 11, it goes in as the `knn` is compiled, so all copies are the same, those of inner hits too. Each is now charged for its copy of the filter. The test is that of [V8](v11-v8-inner-hits-showed-a-picture-that-did-not-match.md).
