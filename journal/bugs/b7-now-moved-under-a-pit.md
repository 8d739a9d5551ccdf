# B7: `now` moved under a point in time

[The last section](#the-contract-changed) replaces all that this says of ticks and of an epoch's time of day.

**How it showed.** Pages under a pit skipped and repeated documents, with `now` in a range or a decay without an `origin`. Two equal searches in one
`_msearch` got different scores: `testing/reproducers/paging/now_moves_under_a_pit.py`.

**The cause.** Each search's body read the clock for itself, and so did the bodies of its `top_hits` and `inner_hits`.

**The fix.** The clock is read once for a request, and reaches every part of it through the `Reader`. A pit keeps the time of its opening in the catalog, so its id is as
before, and every gateway agrees. A scroll's id still holds its time, for scrolls that version 6 opened.

**The test.** `now_stands_still_under_a_pit_and_within_a_request`.

**What it cost.** A new proposal that opens a pit, and a field in the catalog, from cluster version 7. A pit that a gateway of version 6 opened knows no time, and goes by each request's.
A pit that is held for hours no longer follows the clock.

## Attacked

The check of promises found `now` still moving under a pit until an upgrade was finished. At cluster version 6 an upgraded gateway now puts the time into the pin's token and the
nanoseconds of its keep-alive (`gateway/opening.rs`), which the last release keeps without looking. Such an id had 41 random bits, and not 64, [until it was masked](#the-random-bits-of-an-id). An old gateway takes it, but goes by its own clock.
`now_stands_still_before_an_upgrade_is_finished_too` failed without this.

Run on one `serve`: `de33e19` searched a pit that this build had opened at version 6.

A pit that an old gateway opened with an odd number of `nanos` was taken for a stamped one, and got a `now` anywhere up to 2102. A stamp is now believed only if the pit could be of that age,
by its epochs and a week to spare. About one such pit in 3,000 still passes for stamped, with a `now` that is days off. The last release leaves no bit to do better with.
The test is `only_a_stamped_pin_tells_a_time`, which fails without this.

## The random bits of an id

The security manual promises 64. It had been reworded to allow 41 at version 6, and now says 64 again. A scroll keeps its own time, so its token has all 64 once more:
`all_of_a_scrolls_token_is_random_before_an_upgrade_is_finished_too`.

For a pit at version 6 this was long left open. Three things are asked of it, and it seemed that only two could be had.

1. Every upgraded gateway gives it one `now`, even one that has just started. So the time is in the id or in the catalog.
2. The last release takes the id, since a client may go to any gateway, and the upgrade may be undone. That takes 32 hexadecimal digits, which are the epoch and the token. Of a pin it keeps only those, the index and the keep-alive.
3. The token has 64 random bits, and so tells nothing of the time.

That leaves the keep-alive below its milliseconds: a million values, or 17 minutes of a pit that can be renewed for years. More could be had only by changing how long pits last, or from a second pin for each,
which would take all 300 that backups and slow reads need. A longer id would not help either, since an old gateway refuses it, and takes its first 32 digits from anybody.

**The fix.** The token may tell the time to gateways, as long as it tells nothing to clients. Its 23 bits of time are masked by a SHA-256 of its 41 random ones, keyed with the cluster's number. That has 64 random bits,
lasts as long as the cluster, and `de33e19` shows it to no client. This build did, as `cluster_uuid`, which is now a hash of it, in answers and in logs. So a guess is right once in 2^64 tries, as at version 7.
To do better takes an operator's access: a node's disk, an old node's log, or the port between nodes.

**The tests.** `no_bit_of_a_stamped_token_follows_from_its_time` and `all_of_a_pits_token_varies_before_an_upgrade_is_finished_too` both failed first. They replace an expected failure,
which asked that each of 64 random bits reach the token. No token that also holds a time can do that.

**What it cost.** A hash for each use of such a pit. At a gateway that has yet to register, those uses wait until it has.

## Without a pit

**How it showed.** Two equal searches at one epoch got different scores: `testing/reproducers/now_differs_at_one_epoch.py`.

**The cause.** `now` was the gateway's clock, and an epoch had no time of day.

**The fix.** The leader seals its wall clock with each epoch, and watermarks, guesses and relays carry it. That is `now`. An idle cluster keeps an epoch for a second, so a search that
asks for `now` and finds it over 150 ms old has an empty epoch sealed, and starts again (`gateway/read/clock.rs`). A gateway's searches share those. A search that does not use `now` never waits.

**The tests.** `now_is_the_same_at_one_epoch_and_keeps_up_with_the_clock`, and the stories in `sim/tests/now.rs`.

**What it cost.** From cluster version 7, a field in each seal, in the coordinator's state and in each watermark, and a new proposal. A search with `now` takes as long as a write if the newest
epoch is old: on an idle cluster, in an election, and behind a large bulk.
Each gateway with such searches has up to seven empty epochs sealed a second. `now` can be 150 ms before the request, but is never before the sealing of a write that the search sees.

## Attacked again

**Found: `now` still had two values at one epoch.** A search took its gateway's clock whenever no epoch came in a fifth of its `timeout`, on the minority side, and if clocks were over a second
apart. That was kept as an open bug, but only the first case has no answer that is both equal and true, and a search need not be answered. Now `now` is never anything but the epoch's time.

- **Clocks that disagree.** A tick carries its gateway's time, and the leader seals that if its own differs. Ticks that disagree with each other get an epoch each. The search then reads
  its tick's epoch, which was sealed after it arrived. So each gateway keeps to its own clock, and one wrong clock spoils no other gateway's answers.
- **The minority side.** A stale answer has its epoch's `now`, and is refused once that is 5 s old.
- **Stalled writes.** The search waits for its whole `timeout`, and then gets a 503. Once a tick is 5 s overdue, others get that at once.
- **Rounding.** If the epoch's time and the gateway's give the same date, as `now-7d/d` nearly always does, the search needs no new epoch.

**The tests.** These failed first: `an_epoch_has_one_time_and_each_gateway_its_own_though_clocks_disagree`, `a_stale_answer_has_its_epochs_time_for_at_most_five_seconds` and
`only_reads_of_now_are_refused_while_writes_are_stalled`. They replace two stories that demanded the gateway's clock, and one that was expected to fail. For a stale answer, `one-now` in the
check of promises could no longer demand the gateway's clock: two stale answers a second apart read one epoch, and the contract wants them equal.

At first it allowed any time in the 5 s before the request. A second reader found that looser than need be. Such a `now` must now lie, within the same 0.2 s as before, between the sending of the
newest write in its epoch and that epoch's first showing, and within 5 s of the answer. And `equal-answers-with-now` compares searches without a point in time too, though a run seldom has two at one epoch.
A third reader [put the check back as it had been](b7-a-stale-answer-had-an-old-now.md).

On three real nodes, floods of `_msearch` with `now` found one time for each epoch, also with a `timeout` of 100 ms and with each node frozen in turn. They had 14 epochs sealed a second.
Both reproducers held, and so did the check of promises with seed 74, under cuts, freezes and kills. Wrong clocks were tried only in the simulation.

**What it cost.** Availability: a search with an unrounded `now`, or a decay without an `origin`, pauses as writes do. That is up to 1 s in an election, where other searches pause for at most 100 ms,
and for as long as two replicas of a set are down. To answer sooner would take a `now` that is either seconds old or not the epoch's. A client that gives the date itself never waits.
On the minority side such searches end up to a second before others. While clocks disagree, each may need an epoch of its own gateway's. A search that is so slow that its epoch is collected
then gets a 503. A tick and its outcome each have a field more, in version 7.

Points in time of both releases were searched and listed through old, upgraded and just started gateways, before and after the upgrade was finished. At every upgraded gateway, `now` and `creation_time` stayed those of the opening.

## Searches that wait

Comparing the documents with those of `de33e19` showed that this cost is a promise made weaker. They let any search stop for at most 100 ms when a zone fails, and go on beside a huge bulk or an epoch that cannot be applied.
The tester of the promises found it too, with `testing/reproducers/search/searches_with_now_stop_with_writes.py`: they took 0.42 s in an election, and 23 of 100 with a `timeout` of 1 s failed beside a bulk of 28 MB.
So it is an open bug, and `a_read_of_now_does_not_wait_for_an_election` is expected to fail.

No fix keeps all three promises. While no epoch becomes visible, two equal searches a second apart read the same one. If both follow the gateway's clock, their answers differ, which the contract forbids.
If they agree, the second has a `now` that is a second old, and finds offers that have ended. Waiting is the only one of the three that gives no wrong answer.

## The contract changed

The three promises could not all hold, so one had to go.

| Give up | What a user sees |
| --- | --- |
| Searches go on while writes wait (the ticks, above) | Every search with `now` is as slow and as fragile as a write: 0.42 s in an election, and 23 failures in 100 beside a large bulk. |
| `now` follows the clock | Offers that have ended are found, for as long as writes are stalled. |
| Equal requests at one epoch get equal answers, even with `now` | Nothing that OpenSearch does not do too. A point in time or a scroll still fixes `now`. |

We chose the third: `now` is part of the request. It is the gateway's time when the request arrived. `gateway/read/clock.rs`, the second
attempt of a read and the times of day in a gateway's views are gone.

**What stays for now.** During an upgrade, gateways of `b2e1ba4` still ask for ticks, and the coordinator's log must be applied alike by both builds. So
epochs of version 7 keep their time of day (`coordinator/server/time_of_day.rs`), and those of version 8 have none. An upgraded relay no longer passes the time on, so an old
gateway behind it asks for a tick even for `now/d`.

**The tests.** `a_read_of_now_does_not_wait_for_an_election` was expected to fail, and passes. The stories in `testing/sim/tests/now.rs` now demand the exact time of arrival, where they allowed any time until
the answer, and hold each read to 100 ms through an election and while writes are stalled. The check of promises no longer compares searches without a point in time at one epoch. It now demands
that `now` under a point in time be its `creation_time`, where any earlier time had passed.
