# `import` misread three more kinds of file

After it had learnt to [choose types from the whole file](../operations/types-from-the-whole-file.md), someone who had not written that gave it 26 other small files.
Three kinds were misread with an exit status of 0:

| The file | What was stored | The cause | Now |
| --- | --- | --- | --- |
| Tariff or industry codes, such as `0101.21` and `01.11` | 101.21 and 1.11 | A leading zero made a code only in a whole number | It is refused, and the message names `--type` |
| Two columns of text under `"","colour"`, as R and pandas write | The first row as the names of the fields | A row that fills half of its cells passed for a title | It is refused, and the message names `--column` |
| Two exports joined by `cat`, each with a byte order mark | The second header as a document | With its mark, it differed from the first | A mark at the start of a row is passed over |

To take `0101.21` for text unasked would be wrong as often, since older systems pad amounts with zeros. The tests are in `import/file/tests.rs`.

## What was left

These have since been [fixed](v8-i1-import-chose-between-two-readings.md). In each of these, the file has another fair reading, and the command prints the one that it chose:

- A column of lists that all look like `"38,40"` is read with a decimal comma, unless another column has decimal points.
- One unquoted column of names such as `Smith, John` is read as a title above two columns. So is a header that names only its first column, above rows of text.
- Part numbers that all look like `1200-11` become dates. Their sources keep their spelling.
- Addresses that all look like `192.168.100.200` become numbers beside a column with decimal commas.
