# A lookup without a routing found nothing

**How it showed.** An independent test of [the fix of lookups](v8-a-lookup-ignored-its-routing.md) deleted "all but those on this list", and lost every document. The list had been written with a routing.
A `more_like_this` of such a document found nothing either. OpenSearch finds it in an index of one shard.

**The cause.** That fix gave a lookup the rule of a get, for which no routing is another routing. The manual of `bb576157` names no `routing` for a lookup.

**The fix.** Only a routing that is given, or is the alias's, can miss a document. A mapping that requires one still gives a 400.

**The test.** `a_query_that_gives_no_routing_finds_a_routed_document`, and `testing/reproducers/search/lookup_without_a_routing_finds_nothing.py`.

**What it cost.** Nothing.
