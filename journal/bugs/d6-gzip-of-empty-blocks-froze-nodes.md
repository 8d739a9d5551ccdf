# D6: Gzip of empty blocks froze nodes

**How it showed.** A body that inflated to nothing took seconds for each megabyte, past any timeout, and a few dozen stopped other clients' writes:
`testing/reproducers/bad-input/gzip_of_empty_blocks_freezes_nodes.py`.

**The cause.** The whole body went to one call of the decoder, which returned only once it had output. That call saw no deadline, outlived its client, and took a
thread of the pool that syncs the logs without being one of the 16 large requests that may.

**The fix.** A body is inflated 512 bytes at a time, in stretches of 5 ms. Each stretch takes one of those 16 turns. Between two, the request ends if its
time is up or its client has gone.

**The test.** `gzip_that_inflates_to_nothing_stops_at_the_timeout`, which got no answer before, and `gzip_is_taken_whole_or_not_at_all`.

**What it cost.** A compressed body of over 512 bytes waits if all 16 turns are taken. The speed of inflating was not measured.

## Attacked

Sixty bodies of three members each, one of them empty, with random lengths and levels of compression, were all taken.
