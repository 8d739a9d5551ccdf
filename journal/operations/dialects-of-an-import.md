# An option names a file's dialect

**The problem.** `import` exited with 0 after it had stored a dump's `\n` as two characters, left prices inside `$numberDecimal`, made one document of `{"products": [...]}`,
taken a row of texts for a header, and read `03.04.2026` day first. For `\"` it advised `--quoting none`, which left quotes around every id. Seven scripts in `testing/reproducers/import` show it on 0.9.

## What the real programs write

One table with quotes, line breaks, paths and nulls was exported by PostgreSQL 15, MySQL 9.6, PHP 8.5 and mongoexport 100.13. [The files](../../crates/epochal/src/import/file/tests/exports/README.md) corrected several beliefs:

- `INTO OUTFILE` does not write `\n`. It writes a backslash and a real line break, and leaves a carriage return bare. With `LINES TERMINATED BY '\r\n'` it escapes the carriage return instead.
- `mysql --batch` writes `NULL` for no value, just as it writes that text.
- PHP's `\"` is no escaped quote. The backslash is part of the text, and PHP only fails to double the quote after it. So `"27\" screen"` has two right readings, and the message shows both.
- `COPY (SELECT row_to_json(t) ...)` doubles every backslash, which often leaves valid JSON with the wrong text.
- mongoexport's CSV has `ObjectId(...)`, and even its relaxed JSON writes dates before 1970 as milliseconds.

## Options for noticing a dialect

| Option | Why not, or why |
| --- | --- |
| Undo escapes wherever they fit | `images\new.jpg` would lose its name in silence |
| A remark beside the field | The documents would still be wrong, with an exit status of 0 |
| Refuse every backslash | Each file of Windows paths would need an option |
| Count kinds of escapes, with a fixed advice | Not built. It cannot know that its advice works, which was one of the bugs. |
| **Try each dialect on the whole file, and name those with the fewest bad rows** | The advice has been tried before it is given. One `\U` rules the databases out, so most files of paths pass. A cell that begins as `C:\new` is no sign. |

The trials run only if the first reading met a backslash or failed. They come before any other doubt, since escapes may be its cause.
A dialect that was named refuses a file with a backslash that it never writes. `\N` and `NULL` are a doubt of their own, and only among texts, since in a column of numbers both readings agree.

100 random tables went through the two databases, in eight forms each. With the dialect named, all 800 files came back whole. Without, 227 came back, 571 were refused, and two lost a tab at a cell's end, as plain tables do.
Of the refusals, 27 did not name the writer's dialect. Some were CSV with a literal `\n`, for which `plain` was named and is right. In the others `\"` had hidden the separator, so that is now also sought with escapes.
A second run, with 30 new tables, found one of a single row whose quoted tabs were taken for its separator. Of two separators that fit alike, the one that leaves quoted cells whole now wins.

## Headers and envelopes

A header used to be accepted unless something spoke against it, and nothing speaks against `Oak table,Berlin`. To ask about every table of texts would have refused `name,city`.
So now something must speak for it: values below it, a spelling that the rows lack, a known field, or a list of common names in twelve languages. That list only ever spares a question.

An envelope cannot be told from a document with a list. One lone object is in doubt, and so are several that have only a list and keys of paging.

## Files without a sign

Four misreadings were left, in files that show nothing of their form. [Each has a test](../../crates/epochal/src/import/file/tests/unmarked.rs).

| It did | It does | Why not otherwise |
| --- | --- | --- |
| Trimmed every plain cell | Keeps the spaces around a text, as RFC 4180 says, unless each separator of the header has a space beside it. Both are said. | A refusal would stop every catalogue in which one title ends in a space. Never to trim would store ` Oak` for `sku, title`. |
| Took the quotes off between tabs, so that `""` was empty | Refuses, unless a cell needs its quotes, or the header or a whole row has them. It then says that it takes them off. | No standard covers tabs. Spreadsheets quote and databases do not, so either default spoils one of them. Between commas RFC 4180 decides, and blank cells are counted. |
| Took `Color,Berlin` for a header | Needs more than half of the names to be common, unless all are spelled as `made_in` is, and above texts it says which line it took | Without the list, `Title,Description` would be refused. `Color,Size` as data cannot be told from a header. |
| Took pages with keys of their own for documents | Refuses if only their lists and paging differ, or one has a key such as `has_more`. Otherwise it stores each whole, and names the option. | Orders with their items look just like that. |
| Dropped the carriage return that ended a row's last text, with `mysql-batch` | Keeps it if any row of the first 4 MB ends in a line feed alone | Windows ends every row in both |

## What it costs

500,000 rows, 101 MB as CSV and 142 MB as JSON, on three cores of a busy machine. The command's crate was built at `opt-level = 3`, and old and new ran by turns.

| Seconds | Before | After |
| --- | --- | --- |
| A whole import of CSV, 3 runs | 32.1 to 32.5 | 31.8 to 32.4 |
| A whole import of NDJSON, 3 runs | 32.9 to 33.5 | 32.9 to 33.5 |
| CPU of `--dry-run`, CSV, 5 runs | 1.0 to 1.3 | 1.1 to 1.7 |
| The same, with a Windows path in each row | 1.1 to 1.7 | 1.3 to 2.1 |
| The same, NDJSON | 1.6 to 2.4 | 1.5 to 2.4 |
| The same, one array, which is now read by the buffer and not by the byte | 2.7 to 4.1 | 2.6 to 3.0 |

At first the file with paths took 2.0 to 2.8 s, since two dialects take any backslash and so read it to its end. Now a quick look for `\"` and `\\` comes first.
