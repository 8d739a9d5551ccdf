# I2: `import` changed cells without a remark

An independent test of clients found that the model years `2015-` were stored as -2015, and that `03.04.2024` was the 3rd of April despite `--date-order mdy`.

Any hyphen behind digits was an accountant's minus. Now a whole number with one is no number, even under `--type`, since whoever asks for a number of `¥980-` does not mean -980.
With decimals it is in doubt until a mapping or `--type` says that it is a number, and then gets a remark. So is a bare whole number in brackets.

Dots always meant the day first. Now they do only if no order is given. A column whose dates fit only the other order is refused, where it used to become a text.

The tests are `a_hyphen_behind_a_whole_number_is_no_minus` and `the_order_that_is_given_holds_for_dates_with_dots`. The cost is that a quantity written as `5-`, which the manual never listed, must be respelled.
