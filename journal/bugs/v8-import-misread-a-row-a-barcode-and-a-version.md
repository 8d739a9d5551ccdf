# `import` misread a first row, a barcode and a version

**Who found it.** An independent test of regressions and other routes.

**How it showed.** With an exit status of 0, a table of texts without a header lost its first row, `8.8591E+10` became the barcode 88591000000, and `PHP 8.1` became 8.1.

**The cause.** Only a number or a date spoke against a header. Only twelve digits counted as rounded, though a UPC without its leading zero has eleven. Every currency's code was trusted.

**The fix.** Each is now a doubt, so nothing is written until an option settles it. A first row is in doubt if a cell of it comes again in its column, or is built as most there are, unless another cell names a column of numbers.
A spreadsheet's spelling of an exponent is in doubt from eight digits on, in a column without fractions. Ten codes that also name other things need cents or thousands in most cells.
A first row of plain words that never come again gives no sign, and is still taken for the header.

**The test.** `a_first_row_that_is_like_the_others_is_not_taken_for_a_header`, `a_short_barcode_that_a_spreadsheet_has_rounded_is_named`, `a_version_or_a_grade_is_not_taken_for_money`, and `import_misreads_a_first_row_a_barcode_and_a_version.py`.

**What it cost.** Some sound files need an option, such as those with prices like `PHP 500`.
