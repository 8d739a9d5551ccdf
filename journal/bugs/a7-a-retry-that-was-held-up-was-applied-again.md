# A7: a retry that was held up was applied again

**How it showed.** In the simulation. A write is sent again with its key after 9 min 55 s, and with a long `timeout`. Its gateway cannot reach the partitions for 70 s. The write was then applied a second time.

**The cause.** A key outlasts the ten minutes by 45 s, but a gateway went on proposing a request for as long as its `timeout`, which may be an hour. And the receipt of a change to the catalog outlasted them
by 15 s, though one proposal can be on its way for 30.

**The fix.** A write with a key is proposed only within 15 s of its arrival, so that it is sealed within the 45 s or never (`gateway/write/patience.rs`). Time in which nothing is sealed does not count.
One that has waited for 5 s has its key looked up, and if the coordinator does not know it, may go on for ten minutes. Otherwise it gets a 503. The receipts of changes last as long as their keys.

**The tests.** `a_retry_that_is_held_up_until_its_key_has_expired_is_not_applied_again`, in `testing/sim/tests/keys.rs`, and `a_late_copy_of_a_change_gets_the_outcome_of_the_first`, in `coordinator`.
Both failed first. `a_first_attempt_may_be_held_up_for_as_long` is the control.

**What it cost.** One small proposal for each slow write with a key and a `timeout` of over 15 s. Such a write now gets a 503 if it is a retry, or cannot reach the leader, or the cluster is at version 6,
and has still to be sliced after 15 s. No format or message has changed. One rule of version 7 has.

## Attacked

Only by reading. Nothing was found for writes of documents. A change to the catalog had no such limit: `decide_once` in `gateway/admin.rs` proposed it whenever its turn came within its `timeout`.

The simulation then showed it. A gateway was frozen for 70 s while the retry of a deletion waited for a watermark, and then deleted the index that had been made since.
Changes to the catalog now have the same limit as writes, at the same cost. `a_retry_of_a_deletion_that_is_held_up_until_its_key_has_expired_spares_the_new_index` failed first.

That left bookmarks, the index that a write needs, and the time before a request reaches the `Gateway`. [All three are fixed](e21-held-up-copies-outlived-their-keys.md), with a fourth hole that was found then.
