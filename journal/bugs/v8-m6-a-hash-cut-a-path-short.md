# M6: A hash cut a path short

**Who found it.** An independent test of connections.

**How it showed.** `DELETE /shop#old` deleted `shop`: `testing/reproducers/clients/hash_in_a_path_writes_another_document.py`.

**The cause.** hyper's parser of URIs drops a fragment, and tells nobody.

**The fix.** A URL with a bare `#` gets a 400. hyper gives no access to the raw line, so the bytes are watched on their way to it. Parsing the
framing a second time could disagree with hyper. So the watch only ends a read where its verdict changes, which ties that to the right request even in a pipeline.

**The test.** `a_url_with_a_raw_hash_is_refused_and_its_neighbours_on_the_connection_are_not`.

**What it cost.** A `memchr` over all that clients send. OpenSearch takes the `#` as part of the name.
