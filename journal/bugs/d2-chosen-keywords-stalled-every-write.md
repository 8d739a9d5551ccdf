# D2: Chosen keywords stalled every write

**How it showed.** One document with 150,000 keywords whose hashes begin alike stopped all writes for a minute or more
(`testing/reproducers/bad-input/chosen_keywords_stall_every_write.py`).

**The cause.** The store's `Interner` and a segment's dictionary both probe linearly, by a hash that anyone can compute. So n chosen terms took n²/2 probes,
in applying the epoch and again at each flush and merge.

**The fix.** An `Interner` now chooses slots by a hash whose seed is drawn by each process. Its ids follow the order of insertion, so no byte depends on the seed.

A dictionary's hash is part of the format, and a seed would have helped neither the segments that exist nor a cluster at version 6. So its work is bounded instead, whatever the hashes are.
The writer counts the terms of each home and places them in linear time, in a layout that the old build reads. A lookup that has not ended after 256 slots or four pages
bisects the pages, which are in order.

The other tables that are keyed by clients' bytes were read too. They are seeded already (`foldhash`, `hashbrown`, `std`), or ordered, or have one slot for each hash (the gateway's
estimates), or a bounded chain (idempotency keys).

**The test.** `terms_that_were_chosen_to_collide_are_stored_and_found_as_any_others`. Without the fix it had not ended after 100 s.

**What it cost.** A second hash of each term, and five more bytes for each term while a dictionary is being written. The time was not measured. No format has changed.

## Attacked

Up to 100,000 chosen strings were written as keywords, as words, in a `flat_object`, in a nested object and as ids, and then counted, faceted and searched for, before and after a restart. No other write waited for over 0.6 s, in a debug build.

One search was slow: 65,000 `terms` against a document that has them all ran into its timeout. It does so with any keywords, chosen or not, ends at the timeout, and held nobody up.
