# T: A copy from OpenSearch lost the fields that were left out of `_source`

**How it showed.** Found by a tester of clients and of switching, with `testing/reproducers/reindex/copy_loses_fields_excluded_from_source.py` and with OpenSearch 3.9. An index had `"_source": {"excludes": ["description"]}`.
Its copy had that field in its mapping and in no document. The command exited with 0, and with `--documents-only` said nothing.

**The cause.** It took `_source` for one more option that Epochal lacks, and refused only a document that had no source at all.

**The fix.** It names the fields and copies nothing, whichever way was chosen, unless it is given `--partial-source`. `--check` says the same. They cannot be fetched instead: OpenSearch has only the terms of such a text.

**The test.** `fields_that_are_left_out_of_the_source_are_lost_only_by_who_says_so` failed without the fix. The script holds.

**What it cost.** One more flag, also where what is left out is only the target of a `copy_to`.

## Attacked

Only read, not run. No way round the check was seen.
