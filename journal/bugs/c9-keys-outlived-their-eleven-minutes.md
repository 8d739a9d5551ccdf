# C9: idempotency keys outlived their eleven minutes

The upper bound through an outage has been [given up](#the-promise-is-now-a-lower-bound), with all that served it.

**How it showed.** The documents say that a key is as good as new after 11 minutes. The review saw one expire after 11 min 15 s.

**The cause.** The coordinator kept keys for at least 11 minutes of log time, which runs a little slow, and forgot them a second's worth at a time.

**The fix.** From version 7 on it keeps them for 10 min 45 s. The ten minutes for retries are a lower bound, and stand.

**The test.** `a_key_is_as_good_as_new_in_time_once_every_member_goes_by_version_7`, in `coordinator`, which failed first. The eleven minutes were not waited out on real processes.

**What it cost.** A retry that is sent at the end of the ten minutes has 45 s to be sealed, and not 60. One rule of the coordinator changes with version 7.

## Attacked

Nothing held a retry to those 45 s, or to the 60 before: [one that was held up was applied again](a7-a-retry-that-was-held-up-was-applied-again.md).

Keyed writes, index creations and requests by a query were retried through restarted gateways, after 200 s without a majority and a pause of 100 s of the one gateway that stayed up. All 18 retries at 599 s got their first answer, and all 18 at 661 s were taken as new; relays were not tried.

## Through an outage

**How it showed.** Log time stops while nothing is sealed. After five minutes without the partitions, a key was still taken after eleven. The documents had been reworded to allow that, and now say again what they did.

**The fix.** Each gateway notes by its own monotonic clock when it saw epochs confirmed (`gateway/watermark/ages.rs`). With a key it sends the newest epoch that was 10 min 45 s old when the request
arrived, and the coordinator passes over uses and receipts up to that. Nothing is forgotten any sooner, so a retry that arrived in time and waits out the outage still finds its key.

**The test.** `a_key_lasts_for_ten_minutes_and_not_for_eleven_though_no_epoch_is_sealed_for_five`, which failed first. It takes down the partitions, and then the coordinator.

**What it cost.** A field in each key, from version 7, and up to 20 KB in a gateway.

**What is open.** If every gateway was down, they still go by log time. If every node was, nothing better exists. Take two histories: all machines
are off for twelve minutes; or they are off for one, and their clocks jump by eleven. The disks, the messages and every clock are the same in both, so the answer is too. In the first the key must be as good as new.
In the second the request is a retry, which must be applied once, and the contract lets nothing depend on clocks. That is the stronger promise, so it is the one that is kept:
`a_key_lasts_for_less_than_eleven_minutes_though_every_node_is_down_for_five` is expected to fail.

## At a gateway that was down

**How it showed.** Found by reading. A gateway that had not seen the key's epoch, because it was down or cut off, went by log time, though another had stayed up and knew better.

**The fix.** With each round a gateway tells the members the newest epoch that is 10 min 45 s old by its clock, and they pass the highest on in their answers. Forgetting a key too soon would apply a write twice,
so no time is sent, and no two clocks are compared. All that travels is that an epoch has expired, which a delay only makes truer. And a request is judged by what its gateway had heard when it arrived.

Members' own clocks are not used. A member may hold a watermark long before a second one does, and the ten minutes for retries begin only then.

**The tests.** `a_key_lasts_for_ten_minutes_and_not_for_eleven_though_only_one_gateway_stays_up` failed first. `a_request_is_not_judged_by_what_was_heard_after_its_arrival` is for the other direction.

**What it cost.** A field in each round's question and answer, from version 7, and up to 100 KB in a gateway. One gateway whose monotonic clock ran 7% fast, where the contract allows 1%, would now shorten keys at the others too.

## The promise is now a lower bound

The bound of eleven minutes could not be kept after every node had been down, and the attempt made the stronger promise depend on every gateway's clock: one that ran fast shortened all keys.
A key that lasts too long costs a client that reuses it a 422 or an old answer. One that ends too soon applies a write twice.

So the contract now says that time in which nothing is sealed need not count. `ages.rs` and the members' passing on of expired epochs are deleted. The two fields stay in the messages, at their
defaults. The coordinator still honours an epoch that a gateway of version 7 has put in a key, since all members must judge the log alike.

`a_key_lasts_through_an_outage_and_is_as_good_as_new_after_eleven_minutes_of_sealing` and its sibling replace the three tests above. They run the same four outages, still demand the first answer at 599 s,
and demand a new one at 659 s plus the outage. That a reused key [harms nothing](../writes/made-up-ids.md) is tested as before.
