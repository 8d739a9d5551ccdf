# A script rounded an `unsigned_long`

An independent test of clients grouped by `doc['seller'].value`. Two ids above 2⁶³ fell into one bucket, whose key was neither of them.

A doc value that no `long` can hold became a double. From version 9 on it is the large whole number that `_source` gives too, and it is rounded only where the result must be a double.
A formula leaves such a document to the interpreter.

The test is `a_script_keeps_unsigned_longs_apart_that_one_double_stands_for`. The cost is that arithmetic of such a value with a whole number fails, where it gave a rounded result. It needs `doubleValue()` now.
