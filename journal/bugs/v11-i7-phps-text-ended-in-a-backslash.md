# I7: `--dialect php` refused a text that ends in a backslash

**How it showed.** An independent test of importing lost those rows of a file of `fputcsv`, with a message about an open quote.

**The cause.** PHP writes `\"` both for those two characters and for a backslash before the closing quote. Only the first was read.

**The fix.** If that gives no row of the table's width, the row is read again with the second meaning before each separator, and is taken if it then fits.

**The test.** `import_refuses_phps_text_that_ends_in_a_backslash.py`.

**What it cost.** Such a row is parsed twice.
