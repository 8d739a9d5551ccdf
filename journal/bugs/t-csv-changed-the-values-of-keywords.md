# T: An import of CSV turned the keyword 7 into 7.0

**How it showed.** Found by a tester of clients and of switching, with `testing/reproducers/import/csv_changes_values_of_keywords.py`. A column of shoe sizes was a keyword by an index template, by a dynamic template, or in the write index of an alias.
A search for size 7 then found nothing.

**The cause.** The command knew only the `properties` of the last index by that name. It took any other column with a fraction for a `float` to be, and added `.0` to its whole numbers so that it would become one.

**The fix.** No cell is rewritten any more. The command has the cluster map the columns first, by writes whose condition fails: an empty one, which creates the index and tells which one takes the writes, and then one for each column of
numbers or booleans that is still unmapped. Then it reads the mapping. To choose among templates itself would have been a second copy of the cluster's rules.

The tester also saw 9.99 cut off in a column whose first 1,000 rows were whole. If the import has made that field a `long`, such a row is now reported as a bad document.

**The tests.** `a_cell_keeps_its_spelling_in_a_keyword_however_that_is_mapped` and `a_fraction_is_not_cut_off_because_the_first_rows_had_none` failed without the fix. Two older tests expected the `.0`, and now expect the cell as it was. The script holds.

**What it cost.** Up to four more requests. A column is mapped even if all of its rows turn out bad.

## Attacked

Some twenty files were imported under dynamic templates and mappings of several types, also into a cluster of the last release, and no value was changed. A second run of an import that refused a fraction takes that row and cuts it off, since the long is then in the mapping. [That is fixed](e36-a-second-import-cut-a-fraction-off.md).
