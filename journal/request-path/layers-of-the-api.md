# The layers of the `api` crate

**Decided:** no loop of imports in `crates/api` may have ten files, which `tools/import-loops crates/api` checks.

## The problem

A review counted 44 files that import each other in a loop. Counting every path of `crate` and `super`, and a parent's use of its children, it was 53. So no file could be read without the others.

| Cause | Cure |
| --- | --- |
| `request.rs` took `segments` from `route.rs`, which knows every endpoint. Others took a constant from `lib.rs`. | `path.rs`, `documents.rs` and `result_window.rs` lie beneath the endpoints. |
| Reads took `find` and `patterns` from `manage/indexes.rs`, and the filters of aliases from elsewhere. | `names/` gives each index with its filter. |
| `search/mod.rs` and `aggregations/mod.rs` had both the types that their children share and the code that calls those. | The types moved down, and the callers into files of their own. |
| A search's body compiled its aggregations, and a `top_hits` has a body. | `Plan` has no aggregations. `one.rs` compiles both. |
| A `top_hits` or a collapsed hit's inner hits ran a whole search, and kept a whole `Answer`. | They run a `Page`, and keep `Hits`. A whole search is a page with aggregations and suggestions around it. |
| `settings.rs` and `aliases.rs` each had an endpoint and the JSON that other endpoints read. | Each is two files. |

For the fifth, the first plan was to hand the aggregations a pointer to the function that runs a search. That would have satisfied the tool, and left the recursion. But an inner search can have no aggregations,
`collapse` or suggestions, so there is no real recursion to keep. Likewise `Plan::new` is no method of the body, since a method that another file defines is a dependency which no import shows.

## What is left

The largest loops have three files: the tree of aggregations with `terms` and the pipelines, which look at their neighbours in it; and `indexes.rs` with `templates.rs` and `backup.rs`.

The tool reads tokens, and does not follow a name that a module exports again, or a method.
