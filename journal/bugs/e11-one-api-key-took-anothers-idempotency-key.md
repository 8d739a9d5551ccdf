# E11: One API key could take another's `Idempotency-Key`

The first fix, below, was [undone](#undone). The one that stands gives keys to [applications](#applications).

**How it showed.** By reading, and then in the test below: whoever sent a key first had it, and any other client that chose it got a 422.

**The cause.** All clients drew on one set of keys.

**The fix.** A key has an *owner*, a hash of the API key that came with it, and is claimed under both. A retry also finds a key that was claimed
without an owner, before the upgrade, if it is for the same request. The coordinator turns away a batch whose gateway has not yet heard of
the upgrade, as that would miss a copy that was claimed with its owner.

**The tests.** `no_api_key_can_take_the_idempotency_key_of_another` fails on `de33e19`.
`a_key_from_before_owners_still_answers_its_retry_and_stands_in_nobodys_way` is for the upgrade.

**What it cost.** Cluster version 7, and up to eleven bytes for each key in the coordinator's log.

## Attacked

The fix applied a write twice if its API key was replaced between two attempts, which `de33e19` did not. A key is now claimed under its
owner, which refuses that owner's other requests, and also together with its request, which answers a copy under any API key.
`a_retry_under_another_api_key_is_applied_once` failed before. So a retry need not use the same API key, and a key that comes with one
takes two of the 8,000,000 places: such a cluster takes 6,000 keyed requests a second, and not 12,000.

One API key could also fill the room for receipts, and deny keyed changes to all others. It may now hold only as much as is still free,
of 8 MB: `one_api_key_leaves_room_for_the_receipts_of_others`. Clients without API keys cannot be told apart.

`Keys::find` was read again with the second try's lookup merged in, not run: no way was found for a change of API key to apply a write twice.

Some 700 keys were sent with two bodies under two API keys, all through a rolling upgrade and its finish. Each was applied at most once, its copies got the same answer, and only the other body got a 422.

## Undone

**How it showed.** A reader who compared the documents with those of `de33e19` found two promises that the fix had made weaker.

- "The same key with another body is a 422" held only under one API key, for writes of documents as for changes to the catalog. A client whose API key was replaced between two attempts,
  and whose second body differed by a byte, had both applied.
- With API keys, 4,000,000 keys were remembered and not 8,000,000, in twice the memory for each.

**Why not both.** Let one API key send a key with one body, and a second API key send it with another. The contract demands a 422, and the fix demands that it is applied. Nothing tells a second client from the first
with a new API key. A 422 only for the same URL would not do either: the manual binds a key to its operation, index and id as well.

So the fix is undone, as the old bug is the lesser. It takes a `write` key, which may delete every document anyway, and a key that can be guessed. Its victim is told that nothing was applied, and can choose another key.
A key's owner now says only whose room its receipt takes up, so that fix stays.

**The tests.** `an_idempotency_key_with_another_body_is_refused_under_any_api_key` failed before. `a_key_that_comes_with_an_api_key_takes_one_place` is for the count. The test for the upgrade now demands the 422 too.
`no_api_key_can_take_the_idempotency_key_of_another` is expected to fail.

**What it cost.** Two applications that both count their keys from 1 get each other's 422s, as on `de33e19`. A rule of version 7 has changed, and no format.

## Applications

Nothing told a second client from the first with a new API key. Now the operator does: an API key names its application, and the contract's 422 holds within one.

| Who names it | Why not |
| --- | --- |
| The client, in a header | Any client could name another's. |
| The key's file name, as `write-shop.key` | The manual also has `write-old.key`, for a replacement. Existing files would change their meaning, and a wrong guess applies a retry twice. |
| A folder under `keys/` | Such folders were ignored, so revoked keys that somebody had put in one would work again. |
| **A folder under `applications/`** (chosen) | Until one is made, all keys are one application, as before. |

The hard part is changing over. The upgrade to version 8 falls between two attempts, or gateways restart one by one with the new list of keys, and the attempts meet them in either order.

| Option | Why not |
| --- | --- |
| The gateway hashes the application into the key | Either change applies a retry twice. |
| The same, and also look for the old hash | That mends one direction. A gateway with the old list cannot know the new hash. |
| Claim both hashes | Half as many keys fit, as in the first fix. |
| **Keep the application beside the key, and let an unknown one match all** (chosen) | 26 bytes for a named application's key, and not 22. |

So nothing has to be turned away at the upgrade, and a cluster without applications stores what it did. The partitions keep results under a hash of both, since two applications may use one key in the
same epoch, and the coordinator tells a retry whose results to read.

An application could also block another by filling the table, a bucket or the room for receipts. A bucket now has 64 places for each. One that holds less than an equal share of the 8,000,000 goes on
when the table is full, so with n applications at the limit the table can reach 1 + 1/2 + ... + 1/n times that. The share of receipts is an application's.

**The tests.** `no_application_can_take_the_idempotency_key_of_another_and_each_may_replace_its_api_key` replaces the test that was expected to fail. `sim/tests/keys.rs` has the upgrade, and one key in one epoch.

**What is left.** A key that was claimed for an unknown application stands in everybody's way until it expires. A client that is moved between two named applications loses its keys.
