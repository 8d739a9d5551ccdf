# B7: `now` was before an acknowledged write

The 150 ms that this left to a cluster without writes [are gone too](t-now-was-not-the-gateways-clock.md).

**How it showed.** In the simulation, a client dated a write by the gateways' clock, had it acknowledged, and then got a `now` that was up to 87 ms earlier. A search for all that is dated up to `now`
would miss it. On `de33e19`, `now` was the gateway's clock, so that could not happen.

**The cause.** A gateway takes an epoch's time if it is at most 150 ms old. That was thought never to be before a write in the epoch, but there were two ways.

- The leader's clock is a little behind the gateways'.
- A tick is slow, and is sealed with the time at which it was sent, after later writes. That takes no wrong clock.

**The fix.** A batch carries its gateway's time, and the leader moves an epoch's time past the writes that are up to 150 ms after it (`coordinator/server/time_of_day.rs`).
A gateway counts the 150 ms from when a search chose its epoch, and not from when it arrived. A time from after its arrival will always do.

**The tests.** `now_is_not_before_an_acknowledged_write_whatever_the_leaders_clock_says` and `a_slow_tick_does_not_set_now_back_before_an_acknowledged_write` both failed first.

**What it cost.** A field in each batch's proposal, from version 7 on. A gateway that is far from the members needs a tick somewhat more often.

## Attacked

Two more ways were suspected, both with wrong clocks.

- **A tick's time is not moved more than 150 ms,** which matters to a gateway whose clock lies between two others'. `now_is_not_before_a_write_of_a_gateway_whose_clock_lies_between_two_others` failed, by 96 ms.
- **A new leader has not seen the last writes arrive.** `now_is_not_before_a_write_that_an_earlier_leader_sealed` passed even before the fix: an election takes 300 ms, and by then no gateway takes so old a time.
  That rested on a tuning value, and no longer does.

**The fix.** The replicated state keeps the latest time of the writes above the horizon, and each epoch's time of day says whether it may precede one (`SealedTime`). If so, a gateway takes it only for
searches that arrived no later. A tick shares an epoch only if that has a time no earlier than its own. Moving the time past the writes now only saves ticks.

**What it cost.** A field in the coordinator's state and a flag in the watermark, from version 7 on. While one gateway's clock is over 150 ms ahead of the leader's, and for about 6 s after its last write,
every search that uses `now` at the others waits for a tick.

Under false clocks, pauses and a rolling upgrade, no search had a `now` from before it was sent, by its gateway's clock.

## The cause, at last

A write that was dated by one gateway's clock, and sent through another whose clock is behind, could still be 150 ms after the first one's `now`.
Nothing that is sealed tells how late a write is dated, so both fixes above had guessed.

**The fix.** Any write above the horizon may be later. So while there are writes, `now` is never before the search's arrival, whatever any other clock says. Batches no longer carry a time,
and the leader moves none. The state keeps only the last epoch that had a write.

**The test.** `now_is_not_before_a_write_that_went_through_a_gateway_whose_clock_is_behind` failed before this.

**What it cost.** Speed: while there are writes, and for about 6 s after the last, each search with an unrounded `now` waits for a new epoch, so it takes as long as one or two writes.
A search that rounds, as in `now/m`, mostly does not, and one that gives the date never does.
