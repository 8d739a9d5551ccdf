# I1: `import` chose between two fair readings

An independent test of clients gave it seven small tables. Sizes, categories, addresses and latitudes became other numbers, part numbers became dates, and two tables lost their header and first row. The exit status was 0.

| The cause | Now |
| --- | --- |
| Any cell like `38,40` proved a decimal comma | It is in doubt unless its column speaks against lists. Where the file has decimal commas, only a column of short rising runs is |
| One column's decimal mark let another's separators be dropped | That takes evidence in the column itself, such as `1,000`, `1.234.567` or a currency, or else a mapping or `--decimal` |
| An address has its digits in threes | A column of addresses is a text |
| Whatever a field of dates takes was a date | Dates that mostly lack a day, or are centuries away, are in doubt |
| A short row above a fuller one was a title | It must stand apart, or the row below must name a column of numbers or dates |

To doubt every `19,99` would have refused each German export. So one case remains: between semicolons, lists of at most two unrelated numbers, such as `3,17`, are read as decimals, with the remark "decimal comma". Nothing in such a file tells them from weights.

The tests are `a_table_with_two_fair_readings_is_refused_until_an_option_chooses` and `a_table_that_rules_the_other_reading_out_needs_no_option`.
The cost is that some files which were read rightly by luck now need an option. An older test had `1,234` and `2,5` between commas as decimals, and now has them in doubt.
