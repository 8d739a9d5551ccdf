# A line feed cut a row of MySQL

**Who found it.** An independent test of `import`, with the exports of real databases.

**How it showed.** With rows that end in `\r\n`, one line feed cut its text, and the other rows kept their `\r`.

**The cause.** Any line feed by itself was taken for the end of all rows.

**The fix.** Where a file has both, the end that gives rows of one width is taken. If neither does, nothing is written. An independent test of that fix found that a line feed at the start of a row still won, since empty lines have no width. Those now speak for neither.

**The test.** `import_cuts_mysqls_rows_at_a_line_feed.py`, `import_keeps_mysqls_returns_beside_an_empty_line.py`, and `a_line_feed_in_any_column_stays_in_rows_that_end_in_both`.

**What it cost.** The first 4 MB of such a file are read up to twice more. A table of one column has one width either way, and is still cut at each line feed.
