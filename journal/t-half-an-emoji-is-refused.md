# T: A text that was cut inside an emoji gets a 400 (open)

**How it showed.** Found by a tester of the clients. JavaScript's `slice` can cut a character in two, which gives `"nice \ud83d"`. OpenSearch takes that, and we refuse it in a document and in a query
(`tools/reproducers/half_an_emoji_is_refused.py`, expected to fail). Nothing is lost or wrong, and an import of such a document exits with 1.

**The cause.** [It was chosen](reading-sources.md), since such a string is no Unicode, but no manual said so.

**Why it is open.** No fix was built, for lack of time. Partitions decide what is valid, so old and new builds would have to change their rule at one epoch. And every reader of a stored source, such as
highlighting, filters, backups and `_reindex`, would have to take what a Rust string cannot hold. Replacing the half at the gateway would change what the client sent.
