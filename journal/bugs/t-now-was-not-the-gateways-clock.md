# T: `now` was up to 150 ms off the gateway's clock

**How it showed.** Found by a tester of the promises. With no fault, 78 of 100 searches of an idle cluster found an offer running that had ended up to 147 ms before they were sent:
`testing/reproducers/search/now_is_not_the_gateways_clock.py`. With the leader's clock ahead, `now` could also be after the answer had arrived. `de33e19` promised the gateway's clock, and kept that.

**The cause.** [The fix of B7](b7-now-was-before-an-acknowledged-write.md) let an epoch's time be 150 ms old if nothing had been written for 6 s, to save ticks, and 150 ms ahead always.

**The fix.** An epoch's time will do only if the gateway's clock showed it while the search ran. If a tick comes back with a time that is a little ahead, the search waits until that has come.
So nobody needs to know when the last write was, and the coordinator no longer keeps that.

**A second way,** found by reading. The gateway works out when a search arrived from its two clocks, and read the wall clock first. A thread that was preempted between the two took the search for older by as much,
and with it an older `now`. The wall clock is now read last.

**The tests.** `now_is_never_before_a_read_though_the_cluster_is_idle`, `now_is_not_ahead_of_the_gateways_clock_though_the_leaders_is` and `a_pause_between_reading_the_two_clocks_does_not_backdate_a_read` failed first.
All stories of `now`, and its test on a real process, have lost their slack. `an_idle_cluster_seals_a_few_epochs_to_keep_now_moving` demanded the saving that was the bug. What is left of that is held by
`reads_that_come_together_share_their_ticks`.

**What it cost.** Speed: on an idle cluster too, each search with an unrounded `now` takes as long as one or two writes, and a stream of them has epochs sealed as a stream of writes would.
Where the leader's clock is up to 150 ms ahead, it waits for that much more. Version 7 loses a field of the coordinator's state and a flag in the watermark.

## Attacked

With clocks up to a day apart, paused nodes and a rolling upgrade, `now` always lay between a search's arrival and its answer by its gateway's clock. Outside points in time and scrolls, no epoch was seen with two.
