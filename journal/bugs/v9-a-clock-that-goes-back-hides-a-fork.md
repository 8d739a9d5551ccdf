# A clock that goes back can hide a fork of tenures

> Version 9 left this open. It was then shown on real processes, and [is cured](../repair/syncing-claims.md).

The model of [tenures](../repair/one-process-for-a-seat.md) found it, and it had not been shown on real processes.

It takes all of these. One seat is vacant. Another has been given to a new machine under the old one's address, the old one still runs, and calls reach now one and now the other.
The third member restarts twice, and its wall clock is no further on at the second start than at the first.

That member forgets its first claim, which the old machine remembers, and its second claim is no higher. So the old machine's list passes for the later one, and it works on without what its successor has decided.

## What was tried

| The cure | The outcome |
| --- | --- |
| A peer saves a claim before it grants it. | A peer with a full disk could then grant none, so one full disk would stop every recovery. |
| A member saves its own claim before anybody hears of it. | The model holds with stopped clocks and four claims, in 26.7 million states. |

The second was not built. A claim shows in a member's answers as soon as it is made, so it would have to be saved first, by either of two recoveries that race and cancel each other, and never after the ballot with which the member begins.
And a member with a full or hanging disk would claim no seat, for which a peer with an empty disk waits. That double fault is far likelier than this one. Going on after a failed save would avoid it for a full disk, and is what to try next.

`nor_does_it_with_stopped_clocks` plays the history of 22 steps, and is expected to fail. `a_forgotten_claim_hides_no_fork` is its control.
