# A stock of `5.000` was stored as 5000

**Who found it.** An independent test of `import`, with the exports of real databases.

**How it showed.** It took a column of texts such as "0,75" beside it.

**The cause.** Any column proved the decimal comma, and a field of whole numbers then made the point a separator of thousands.

**The fix.** A column that is stored as text proves nothing. With a database's dialect, plain numbers have a decimal point. Otherwise a column whose decimals would all be zero is in doubt.

**The test.** `import_multiplies_a_databases_stock_by_a_thousand.py`, and `no_other_column_makes_thousands_of_zero_decimals`.

**What it cost.** A German table whose counts are all round thousands now needs `--decimal comma`.
