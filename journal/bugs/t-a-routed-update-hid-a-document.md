# T: A partial update with a routing hid a document

**How it showed.** Found by a tester of the core, with `testing/reproducers/writes/update_with_a_routing_hides_a_document.py`. After `_update/1?routing=R` of a document that had no routing, a plain get gave a 404
and a plain delete left it in the searches. In OpenSearch 3.9 the update is a 404 or is applied, and the plain get finds the document either way.

**The cause.** Any routing reaches a document that has none, and the new version took the request's.

**The fix.** From cluster version 7, a partial update leaves such a document without one. An upsert that creates a document gives it the routing, and so does indexing it again.

**The test.** `a_partial_update_gives_no_routing_to_a_document_that_has_none` failed without the fix. The script holds.

**What it cost.** It is a rule of the partitions, so it holds once the upgrade is finished.
