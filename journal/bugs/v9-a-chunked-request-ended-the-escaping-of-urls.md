# A raw `>` got a 400 after a chunked request

The author of the escaping of URLs listed this as open. OpenSearch takes such a URL on any connection.

## The cause

The escaping must know where each request begins. It followed only plain lengths, and left a connection alone after anything else.

## The fix

It follows chunks and trailers too. It still gives up after a `Transfer-Encoding` that is anything but `chunked`, since no byte of a body may change.

The test is `only_urls_are_escaped_however_the_bytes_are_cut_up`. The fix costs a look at each chunk's first line.
