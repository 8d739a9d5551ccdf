# An import chooses types from the whole file

> **In short.** `epochal import` reads a file twice. The first reading writes nothing, and ends with a type for each field or with a doubt and the option that settles it.

## The problem

The command misread ordinary files and exited with 0. Each of these showed in a file of a few rows, by a search after the import:

| The file had | What happened |
| --- | --- |
| One barcode written as `2.10001E+12` | The column became a `float`, and a search for one barcode found the others. |
| A price written as `.5`, `19,99` or ` 19.99`, or one `n/a` | The column became text, and a range compared spellings. |
| JSON whose first price was `1299` | The field became a `long`, and 19.99 passed for at most 19. |
| An id in several rows | It said "Imported 6 documents", and left 3. |
| Tabs, a title that began with a quote, and a later inch mark | The rows between them became one cell. |
| Fractions, and a dynamic template that gave an `integer` | The fractions were cut off. |

The types came from the first 1,000 rows of CSV, or from the first document of JSON, and a field's type cannot be changed after the first write.

## The options

They were reasoned about, and not measured. Nor was the time that the second reading takes.

- **A larger sample.** It reads once, but the row after the sample still meets the wrong type, when it is too late.
- **Keep all documents in memory.** It reads once, but a file may be larger than the memory.
- **Read twice** (chosen). The first reading keeps only tallies for each field: one for each decimal mark and each order of dates, since the last row may decide between them.
  The price is a second parse, and a temporary file for a pipe.

A doubt, such as `1,234` or `01/02/2024`, ends the command before the index exists. A guess with a warning would leave a mapping that a second run cannot mend.
`--dry-run` stops at the same place for a file without doubts. `--cut-fractions` is for the dump of an index that did cut them.

The usual CSV parsers never fail, and take an open quote for the start of a long cell. So the rows are cut by our own code, which can go back to the next line.
Decoding is left to `encoding_rs`, and no encoding is guessed.

New fields are mapped by writes whose condition fails, because `PUT _mapping` needs an `admin` key and passes over dynamic templates.
Only a `double` and a `keyword`, which no document can bring about, use `PUT _mapping`.

## What was wrong at first

The first draft ignored the items in the answer to those writes. An item with a 429 would have left its field to the first document again. Such items are now sent again.
