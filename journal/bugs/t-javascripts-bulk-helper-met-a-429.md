# T: JavaScript's bulk helper gave up at a 429 (no promise is broken)

**How it showed.** Found by a tester of the clients. With its defaults, `helpers.bulk` sends five bulks of 5 MB at once. With edge n-grams on two fields, and three nodes on four cores, 5 of 8 loads threw on a 429.
OpenSearch queued them all.

**The cause.** A large write waits for room for half of its `timeout`, and is then refused whole. The helper sends only an item's 429 again.

**Why nothing was changed.** That 429 is true and prompt, and is what the contract asks for in an overload. Waiting for longer would turn some into 504s, which [that client sends again unasked](t-clients-resend-a-write-after-a-504.md).
Loads with `concurrency: 1`, or with bulks of 500 KB, passed, and [the guide to switching](../../docs/switching.md#what-will-be-different) now says so.
