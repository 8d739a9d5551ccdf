# A script rounded an `unsigned_long`

An independent test of clients grouped by `doc['seller'].value`. Two ids above 2⁶³ fell into one bucket, whose key was neither of them.

A doc value that no `long` can hold became a double. From version 9 on that double keeps its digits, for printing and for equality.
A first fix made it the large whole number that `_source` gives. An attack on that fix found that `>` and `Math.log` then failed, though they had given right answers.
A second found that a set missed such a value, since it was hashed otherwise than the equal parameter, and that a large parameter could not be ordered against a `long`. Both are mended.
A formula leaves such a document to the interpreter.

The test is `a_script_keeps_unsigned_longs_apart_that_one_double_stands_for`. The cost is that such values take the slower path.
