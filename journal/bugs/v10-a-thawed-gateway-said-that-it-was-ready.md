# A thawed gateway said that it was ready

**How it showed.** The second checker (seed 9907) found a gateway that had been cut off while it was frozen. For a second after it woke, `/_epochal/ready` gave a 200. Its answers to reads and writes were right.

**The cause.** A gateway times a fruitless round by counting its own ticks, so that a pause does not look like a cut. A frozen process has none.

**The fix.** The probe also fails once the next round is overdue by the host's clock. That is 1.5 s after the last was asked, and later by as many ticks as that one took.

| Option | Why not |
| --- | --- |
| A fixed 1.5 s since the last round was asked | By arithmetic, rounds of 750 ms would fail the probe, where the limit was a second. An overload could then take all gateways out at once. |
| The time since the last round ended | Its answers may have lain in a socket through the pause. |
| Count the pause as a cut everywhere | Health and the reasons of refusals would change after each stall, and only the probe was wrong. |

A gateway that was not cut off now fails the probe too, for the one round trip after such a pause.

**The test.** `testing/reproducers/operations/thawed_gateway_says_that_it_is_ready.py`.
