# E32: Of 48 writers of one document, many got a 429

[The last two sections](#closed) have the rest of the fix, and replace the limits that are given before them.

## How it showed

`testing/reproducers/writes/writers_of_one_document_are_refused.py` has 48 clients patch one document of 60 KB. de33e19 refused none of them. With [the fix of D9](d9-tiny-patches-stop-other-writes.md),
1,148 of 1,403 patches got a 429 at `--memory 1G`. At 8G it was 740 of 4,457, though none took over 0.3 s.

## The cause

Only 32 costly writes could wait at a gateway, since more would have passed for an overload, in which everybody is refused. And turns went to whichever asked first, so some never got one.

## The fix

A write that has been put off no longer counts among the requests in hand, and 256 may wait. They stand in a line for each partition (`gateway/write/line.rs`), and only the first two ask for a turn.
One that has not come so far with a second left gets a 429.

## The test

`dozens_of_writers_of_one_large_document_get_their_turns_in_order` in `testing/sim/tests/fairness.rs`, which got a 429 without the line.
On a build whose line gave up with 2 s left, the reproducer's load had no 429 at 8G, and 76 of 332 at 1G, where a turn comes every 3.4 s. Hence the one second.
With that, a debug build had no 429 in 3,406 patches at 8G, and **3 in 265 at 1G, so the reproducer is still expected to fail.**

## What it cost

Nothing in format or protocol. Costly writes keep to the rate that memory allows, which is the cost of D9: at 1G that document takes up to 12 patches a second, where it took 30.
More writers than can be served at that rate within their timeout are an overload, and get 429s. Between gateways and between keys, turns still go by chance.

## Attacked

- **One API key could fill the line,** or put everybody else at its end, so that other keys' costly writes got 429s for as long as it went on. Each key now has lines of its own, and at most three times the places that are free.
  `one_key_cannot_fill_the_line_of_costly_writes_or_put_others_at_its_end` failed before.
- **Giving costly writes what others leave of the rate was tried, and undone.** It raised the reproducer's limit from 12 patches a second to 17. But an ordinary bulk beside a flood then took 623 ms,
  where `a_tiny_bulk_that_makes_the_document_which_it_patches_keeps_only_its_own_kind_waiting` allows 500. That is D9 again, which is the worse bug.

**Nor did it close this one.** On a very busy machine, four runs of a debug build had 14, 27, 0 and 0 refusals. In the last, the debt mostly stayed below the second at which a turn is refused.
So what is left seems to be that patches come in one at a time, an epoch each, and 48 epochs must take under 4 s. The next thing to try is to let a turn be shared by slices whose excess is small.

Patches, bulks and deletes of large documents through three gateways, also with a node killed, were each applied once and refused no more often than before. [What was found during an upgrade](d9-tiny-patches-stop-other-writes.md#what-is-still-open) is open.

## Closed

That guess was only a part of it. A list of when each patch was sent, and how long it took, showed four causes. In a release build 39 of 306 patches had a 429.

| The cause | The fix |
| --- | --- |
| A replica's answer lay unread while its request stood in line. At the front, the wait that it named was counted from then, and 37 requests were refused at once with 2 s left. | The wait is counted from the question (`gateway/write/staging.rs`). A request may now stand in line until half a second is left. |
| The first 63 patches were in before any had made a debt. The next 48 then waited for all of those, which no rate could pay for in time. | A replica foresees what small slices will owe, by their old versions. As many share a turn as would keep nobody waiting, and the rest go to the line (`WriteThrottle::share_turn`). |
| One in ten newcomers passed the line, since only a refusal sends a request there. | During a debt, a slice that is found costly is refused once in any case. |
| At half of the rate, a round of 48 took 3.9 s, even on an idle machine. | Costly bytes count once, and not twice, while all slices together are less than 0.4 s ahead of the rate. |

The last is not the cure that was undone. That one told the other accounts less than had been made. Here they are charged in full, and the bound is below the lead at which any of their slices would wait.

With only the first fix, 18 of 287 patches were refused. With all but the third, none was, but the slowest took 4.4 s. With all, four runs of a debug build at a load of about 110 had no 429. The slowest patch, in the second round,
took 3.8 to 4.0 s, and later rounds took 2.7 s. The stories in `fairness.rs` pass unchanged, and `tiny_patches_stop_other_writes.py` holds.

**The tests.** `writers_of_one_large_document_whom_the_rate_can_serve_in_time_are_not_refused` failed without the fix. `throttle.rs` has one for the shared turn and one for the rate.

**What it cost.** No format has changed. A costly write takes 25 ms more during a debt. A batch with several is split sooner, and a burst of them is paced from its start.
At 1G that document takes 17 patches a second, so many more writers than these are still an overload. So are these, if the machine stalls for over half a second in their second round.

## It came back

With cluster version 8, 29 of 236 patches got a 429, where `b2e1ba4` served 319 and refused none. The rule of the throttle had not changed, but it goes by the bytes that a write makes.
A long text's feeds now have its positions, and repeat more of its terms. Going by the rates that were served, a patch makes some 200 KB where it made 94, and a round of 48 then takes too long.
The commit was not found by bisection.

The deeper cause is that a node's share for recent writes was divided evenly among its partitions. All of these patches go to one, so three quarters of that memory lay unused while they were refused.

| Option | Outcome |
| --- | --- |
| Count positions for less | Not built. They take more in a memtable than in a feed. |
| One throttle for the whole node | Not built. A flood at one of sixteen partitions would make sixteen times as many versions, far more than D9's stories allow. |
| **A partition borrows for its costly writes while the node as a whole is not ahead of its rate, until it may hold 48 MB** | Chosen. It is a hierarchical token bucket with a ceiling. With four partitions, nothing changes from 3G up. |

With a ceiling of 32 MB, four of five runs on four cores of a very busy machine served 380 to 396 patches and refused none. The fifth refused 9, and `b2e1ba4` refused 93 in a run between them. A round took 2.2 s.
The ceiling was therefore raised, so that a node of 1G lends all of its rate. Two runs then served 470 and 484, and refused none.
`costly_slices_borrow_only_what_the_other_partitions_of_a_small_node_leave` holds one, two and four busy partitions to the node's rate.
