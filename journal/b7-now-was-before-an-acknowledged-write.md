# B7: `now` was before an acknowledged write

**How it showed.** In the simulation, a client dated a write by the gateways' clock, had it acknowledged, and then got a `now` that was up to 87 ms earlier. A search for all that is dated up to `now`
would miss it. On `de33e19`, `now` was the gateway's clock, so that could not happen.

**The cause.** A gateway takes an epoch's time if it is at most 150 ms old. That was thought never to be before a write in the epoch, but there were two ways.

- The leader's clock is a little behind the gateways'.
- A tick is slow, and is sealed with the time at which it was sent, after later writes. That takes no wrong clock.

**The fix.** A batch carries its gateway's time, and the leader moves an epoch's time past the writes that are up to 150 ms after it (`coordinator/server/time_of_day.rs`).
A gateway counts the 150 ms from when a search chose its epoch, and not from when it arrived. A time from after its arrival will always do.

**The tests.** `now_is_not_before_an_acknowledged_write_whatever_the_leaders_clock_says` and `a_slow_tick_does_not_set_now_back_before_an_acknowledged_write` both failed first.

**What it cost.** A field in each batch's proposal, from version 7 on. A gateway that is far from the members needs a tick somewhat more often.

By reading, two narrow ways are left, and both take wrong clocks. A leader whose clock is behind does not know the writes that its predecessor sealed in the 150 ms before a hand-over.
And a tick's time is not moved more than 150 ms, which can matter to a gateway whose clock lies between two others' that are further apart than that.
