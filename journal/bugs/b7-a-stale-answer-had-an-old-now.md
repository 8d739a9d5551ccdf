# B7: A stale answer had an old `now`

**How it showed.** With two zones frozen, a search with `min_epoch` for offers that end after `now` found one that had ended 0.9 s before the search was sent:
`testing/reproducers/search/stale_answer_has_an_old_now.py`. That script holds on `de33e19`, which promised the gateway's clock.

**The cause.** [The fix of B7](b7-now-moved-under-a-pit.md#attacked-again) made `now` the time at which the epoch was sealed, and let that be 5 s old in a stale answer.
The check `one-now` was loosened to match, because two stale answers of one epoch cannot both be equal and follow the clock. But the minority side may refuse a read, and a refusal keeps both promises.

**The fix.** An epoch's time must be as near to the gateway's clock for a stale answer as for a fresh one, unless rounding hides the difference. Otherwise the search gets a 503.
The same fix had let `now` be a second ahead, if the leader's clock was. That is now 150 ms, as it is behind. Beyond that the gateway has an epoch sealed with its own time.

**The tests.** `the_minority_side_refuses_a_read_of_now_rather_than_give_it_an_old_one` and `now_is_not_the_time_of_a_leader_that_is_half_a_second_ahead` both failed first.
The first replaces the story that allowed 5 s. `one-now` in the check of promises is again as it was for `de33e19`.

**What it cost.** Availability: the minority side refuses a search with an unrounded `now` from the start, and not after 5 s. Where clocks are over 150 ms apart, such searches wait for an epoch of their own.

## Attacked

The story that replaced the one for stale answers is stricter than that was. With clocks 100 to 900 ms apart and slow ticks, no search starved:
`no_gateway_starves_though_ticks_are_slow_and_others_write_by_clocks_that_are_a_little_ahead`. But `now` could be [before an acknowledged write](b7-now-was-before-an-acknowledged-write.md).
