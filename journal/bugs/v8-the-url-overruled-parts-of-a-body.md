# The URL overruled parts of a body

**Who found it.** An independent test of clients.

**How it showed.** `?docvalue_fields=` dropped those of the body, and `_explain?q=` passed over its query: `testing/reproducers/clients/url_overrules_parts_of_a_body.py`.

**The cause.** Every parameter replaced its namesake in the body. OpenSearch has a rule for each endpoint.

**The fix.** The fields are joined, and `_explain` prefers the body. `_count` and `_validate/query` dropped a query too, and now refuse two, as OpenSearch does.

**The test.** `the_url_drops_nothing_that_opensearch_takes_from_the_body`.

**What it cost.** Nothing.
