# E26: A gateway of the last release let a restore replace a client's write

**How it showed.** A client wrote a document while its index was being restored through a gateway of `de33e19`. The backup's, which had the higher version, took its place.

**The cause.** A restore's `index` actions only create because of [a header](a1-a-restore-took-a-clients-index-for-its-own.md), which that gateway ignores.

**The fix.** The bulks also have a parameter, which it refuses. The command then tries its other gateways. If all are old, it sends `create` actions. Those take no version there, but count on from a deletion's.
A deletion with a version takes no condition either, so each id is first given an empty document with a random routing. That fails if a client was first, and otherwise no client's write can replace it.

**The test.** `a_gateway_of_the_last_release_lets_no_restore_replace_a_clients_write` writes before each request in turn, behind a proxy that drops the header. It failed first. By hand, `de33e19` itself
passed the same trial, and took 100,000 documents, of which every seventeenth was checked for its version.

**What it cost.** Only where every gateway is old: three writes for a document whose version is above 1, an empty document that a search can find between two of them, and a 409 for a client's write in that moment.
A version of 0 becomes 1. A request by a query goes by a match's own routing, so one that hits an empty document can still be overwritten, or lift the guard. One upgraded gateway avoids all of this.
