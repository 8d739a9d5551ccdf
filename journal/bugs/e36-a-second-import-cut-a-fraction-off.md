# E36: A second import of CSV cut off the fraction that the first had refused

**How it showed.** Seen once by a tester of imports. A column's first 1,000 rows made a `long`, so a later 9.99 was refused. The same command again, or a file of the refused rows, stored it as 9 and exited with 0.
And a row whose only filled cell was `update.version` stopped the import, as an action of `_bulk`.

**The cause.** A fraction was refused only by the import that had itself made the `long`. And rows went through the check for actions, which is meant for JSON.

**The fix.** In CSV, a fraction for a `long` is a bad document whoever mapped the field, since nothing tells a guessed `long` from a chosen one. No row of CSV is an action.

**The tests.** `a_later_import_does_not_cut_off_the_fraction_that_the_first_refused` and `no_row_of_csv_is_an_action_of_a_bulk` failed without the fix.

**What it cost.** Whoever wants fractions cut off by a `long` must send JSON, which is taken as OpenSearch takes it. So is CSV for an `integer`, a type that only a mapping or a template can choose.

## Attacked

A tester of the fix found three ways past it, with `testing/reproducers/import/csv_still_cuts_fractions.py`: a space before the number, the column of `--id-field`, and one that looked like text until a dynamic template made it a `long`.
Each was sent as a string, which the cluster reads as a number all the same.

Now a cell is trimmed, and any column can be known for a `long`. Where the index has dynamic templates, an unmapped column of strings is mapped by its first cell when its first fraction comes, which costs one more change and lookup.
`a_fraction_that_is_sent_as_a_string_is_not_cut_off_either` failed without this, and the script holds.

Another found that a first cell such as `n/a` mapped nothing, so that the column was taken for no `long` (`csv_cuts_fractions_after_a_bad_cell.py`). The cell with the fraction is now sent after it. The same test has that case.
