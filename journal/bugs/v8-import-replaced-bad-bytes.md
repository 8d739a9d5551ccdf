# An import replaced bad bytes in silence

An independent test of clients and imports loaded damaged files of Shift JIS and UTF-16, and found U+FFFD in the documents.

## The cause

The reader that decoded them could only replace what it did not understand.

## The fix

The decoder is called without replacement, and the error names the line and the encoding. Bad UTF-8 is still reported with its own record.

The test is `bytes_that_the_encoding_does_not_have_are_named_and_never_replaced`.

## The cost

Such a file is not loaded at all. A byte order mark now comes before `--encoding`.
