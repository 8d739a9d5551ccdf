# M19: a chunked or gzipped bulk got no more time

An independent test of loads sent 48 MB over 7 seconds. That was taken if it was plain, and got a 503 if it was chunked or compressed.

## The cause

The time was fixed before the first byte, by `Content-Length` alone.

## The fix

The default timeout follows the size that is known so far. Four times a second, a write that is still arriving is measured, and a compressed one is inflated as far as it has come. Granting the time of the largest body beforehand would have let a small one stall for 30 seconds.

The test is `a_chunked_or_compressed_bulk_has_more_time_for_its_size`. The fix costs nothing.
