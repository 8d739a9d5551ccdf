# A7: A retry with its key acted again

**How it showed.** The second copy of a `DELETE /index` destroyed the index that had been made since. The second copy of a write created its
deleted index again: `testing/reproducers/writes/retry_with_key_acts_again.py`.

**The cause.** Only batches had keys, and those were looked at last, after indexes and fields had been created for them.

**The fix.** A proposal can depend on a key.

- A change to an index, an alias, a template or settings *claims* it, and the coordinator keeps a *receipt* of the outcome for ten minutes.
  Refusals are kept too, even those that a gateway finds, or a late copy of a `DELETE` that got a 404 would destroy a newer index.
- An index or a field that a write needs is made *unless* its key is claimed. If it is, the gateway answers with the kept results.
- A request by a query used to refuse a key. Its receipt is now a *bookmark*: the pin, the place and the counts after each page, and in the end
  the answer. Each batch has a key made from the pin and its number. So any copy goes on from the bookmark and repeats no write.

**The tests.** The five in `crates/epochal/tests/api/retries.rs` fail on `de33e19`. The reproducer holds.

**What it cost.** Cluster version 7: a field of `Proposal` and one of the coordinator's state. Until the upgrade is finished,
a retried write can still create its index. Receipts take up to 4 MB for one API key, and then new keys for such requests get a 429.
A request by a query that has a key takes two epochs for each page, and if it is interrupted its pin stays for ten minutes.

**What is left.** Orders, pins and backups take no key.

## Attacked

- At version 6 every change to the catalog that had a key was a 400, so an upgrade failed requests. They are taken again. One that deletes an
  index first claims its key with a write that goes nowhere, and leaves alone an index that was made after that epoch, with a 404. So does
  its copy after the upgrade. That costs an epoch, and a 429 when deletes of documents would get one. Other changes are applied again at
  version 6, as on `de33e19`. `before_an_upgrade_is_finished_changes_take_a_key_and_no_copy_deletes_a_newer_index` failed before.
- A request by a query that was interrupted between a batch and its bookmark could end for good in a 504, if its copy came to a gateway with more
  memory. That one now halves its page until it has the same batch. One with less memory gives a 504, and leaves the bookmark for another.
  `a_gateway_with_more_memory_finishes_a_request_by_a_query_that_another_began` failed in one of three runs before.
- See also [E11](e11-one-api-key-took-anothers-idempotency-key.md), for the room for receipts.

The receipts' use of keys was read again beside their owners and second tries, not run: nothing more was found.
