# B7: A stale answer had an old `now`

**How it showed.** With two zones frozen, a search with `min_epoch` for offers that end after `now` found one that had ended 0.9 s before the search was sent:
`tools/reproducers/stale_answer_has_an_old_now.py`. That script holds on `de33e19`, which promised the gateway's clock.

**The cause.** [The fix of B7](b7-now-moved-under-a-pit.md#attacked-again) made `now` the time at which the epoch was sealed, and let that be 5 s old in a stale answer.
The check `one-now` was loosened to match, because two stale answers of one epoch cannot both be equal and follow the clock. But the minority side may refuse a read, and a refusal keeps both promises.

**The fix.** None yet. A stale search should get a 503 if its epoch's time is too old for a fresh one, unless rounding hides the difference.

**The test.** The script, and `one-now` in the check of promises, which is again as it was for `de33e19`.
