# E21: Copies that were held up outlived their keys

**How it showed.** It was left over from [A7](a7-a-retry-that-was-held-up-was-applied-again.md), and attacking that found more.

1. On three processes, retries were sent after 9 min 50 s to a gateway that was frozen for 75 s. A write, a deletion of an index and a `_delete_by_query` were all applied again: `testing/reproducers/writes/retry_lies_in_a_socket.py`.
2. In the simulation, a write's retry that was held up made its deleted index again.
3. A request by a query could repeat a batch, since its bookmark and the keys of its batches each expired by themselves. And a batch did not renew the bookmark, so a copy could begin anew within ten minutes of it.
4. A receipt can be minutes younger than its key, if the first copy was turned away. A slow retry was then told that the key was unknown, and so had leave to outwait the receipt.

**The causes.** A retry's patience began when its gateway came to it, and covered only its last proposal. And nothing but 30 s of slack tied a batch to its bookmark.

**The fix.**

- Patience counts from the arrival of the request's last byte at the machine (`Gateway::for_request`). It covers the indexes and fields that a write needs, and the first bookmark.
- The key of a batch names its bookmark (`KeyLife::OfStep`), and is kept in that receipt, which it renews. Once the bookmark has moved or gone, the coordinator refuses the batch, and the making of a destination.
  A bookmark names the epoch in which its request began, and only the first of a request can make a receipt. No time enters into that: a copy finds the keys of its step, or writes nothing.
- Looking a key up finds receipts too.

**The tests.** `a_retry_that_is_held_up_until_its_key_has_expired_does_not_make_its_index_again` and `a_key_is_known_for_as_long_as_its_receipt_is_kept` failed first. These need the new calls, and failed when they
left out the age of a request or the bookmark of a batch: `a_retry_is_judged_by_when_it_arrived_and_not_by_when_its_gateway_came_to_it`, `no_copy_of_a_request_by_a_query_repeats_a_batch_however_long_it_is_held_up`,
`a_bookmark_and_its_batches_are_kept_for_ten_minutes_after_the_last_batch` and `a_copy_that_has_outlived_its_bookmark_neither_puts_it_back_nor_takes_over_the_keys_next_use`.

**What it cost.** Fields of keys, bookmarks and receipts in version 7. A request with a key that lies in a gateway for 15 s before anybody looks at it gets a 503, even if it is the first attempt.
Nobody can tell how long a request was in the network, so that has 15 s at the end of the ten minutes, as before.

## Attacked

On real processes, keyed writes were taken after an upload of 21 s and on a connection that had been idle as long. One that was pipelined behind a search of 17 s got the 503 above, which is the cost of not knowing a first attempt from a retry.
Writes with ids of the cluster's making were repeated at gateways of `de33e19` and of this build, before and after the upgrade was finished. Each was applied once. Nothing was changed.
