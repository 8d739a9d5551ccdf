# T: A copy's feed gave other `_seq_no`s than its documents had

An independent test of the core compared the feed after a switch with the documents.

## The cause

The feed showed the seq of the copy's row, by which it is ordered.

## The fix

From cluster version 9, a block of copied changes has both seqs, and clients are shown the original one.

The test is `the_feed_of_a_copy_gives_the_seq_nos_that_its_documents_have`. In that part of a feed, `_seq_no`s rise only for each document by itself.
