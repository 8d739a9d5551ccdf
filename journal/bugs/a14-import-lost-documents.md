# A14: `import` lost documents and said that all went well

**How it showed.** It exited with 0 after loading 2 of 2,000 rows of CSV that had an open quote, and 40 of 41 documents of which two shared an id. `--documents-only` began
every version at 1, and one long routing ended an import with thousands of sound lines left out (`testing/reproducers/import/import_loses_documents.py`).

**The cause.** The CSV library never refuses anything. A write with a routing replaces a document that has none. Nothing counted the copy, and a refusal of a whole bulk ended the run.

**The fix.** CSV is cut by code of our own, in which a quote that is left open, or is followed by more of its cell, spoils one line. A document with a routing is refused by
its line if the index or its bulk has that id without one. A bulk that is refused whole is halved until the line is found. A copy counts the index before it adds aliases. Versions are
kept wherever the id is; if the index has a higher one, the document is replaced and counts on from there.

**The tests.** `a_quote_that_is_never_closed_costs_one_row_and_is_reported`, `a_line_whose_routing_is_too_long_or_would_replace_its_twin_is_reported`,
`documents_alone_are_copied_with_their_versions_and_replace_what_has_a_higher_one` and `a_copy_fails_if_the_index_then_has_fewer_documents`.

**What it cost.** One `_mget` for each bulk that has routings. A cell such as `"big" chair`, which used to lose its quotes, is now a bad line. Two stray quotes that happen to make valid CSV cannot be noticed.

## Attacked

- Through an alias of several indexes, a line with a routing still replaced its twin, and the command exited with 0: the `_mget` failed for each id, which passed for "not there". It now asks the index that takes the writes
  (`a_twin_is_found_in_the_index_that_takes_an_aliases_writes`).
- `"_version": null`, which used to be ignored, had become a bad line (`a_version_or_a_routing_that_is_null_is_none`).
- CSV is parsed by `csv-core` again. An open quote is found by holding each cell against the text that it was read from. On 60,000 random inputs, that and the code which it replaces gave the same rows.
- 150,000 lines with routings were imported into this build and into the last release.
