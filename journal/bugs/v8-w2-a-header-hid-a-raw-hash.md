# W2: A header hid a raw `#`

An independent test of [the fix for M6](v8-m6-a-hash-cut-a-path-short.md) sent `DELETE /shop#old` with `Via: HTTP/1.1 proxy`, and that deleted `shop`. A header that quoted a request line with a `#` got a sound URL a 400.

## The cause

The watch took the last ` HTTP/1.` of a head for that of its first line.

## The fix

It keeps its last 64 verdicts, and the headers that hyper has parsed tell how many of them came after the first line. To tell a header from a first line by its looks would not do, since a body need not end with a line break.

The test is `a_header_that_names_the_protocol_neither_hides_a_raw_hash_nor_feigns_one`. A request whose headers name the protocol 64 times is refused.
