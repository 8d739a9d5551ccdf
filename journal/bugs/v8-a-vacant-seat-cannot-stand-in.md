# A member whose seat is vacant cannot stand in for another

This is open. The authors of [vacant seats](../repair/vacating-a-seat.md#the-price) knew of it, and an independent review listed it as a bug. Zone c is cut off for over 30 s, a1 dies, and c comes back. Then b1 and c1 are sound, and serve nothing.

## The attempt

The mildest cure lets b1 give the seat back alone, if it has never restarted and has committed its whole log. That is `Overrule` in `testing/spec/src/vacating.rs`, and it loses a committed entry.
b1 and c1 commit something, and b1 loses its disk. a1 returns, and its log still has c's seat vacant. So b1 recovers from a1 alone, while c1 is cut off again.

No rule can avoid that while a survivor may recover from the other alone. In the last step, a1 and b1 see just what they would see if c1 had never come back, and then they must go on. To have them wait would bring back
[the outage](c18-a-restart-while-a-zone-is-down.md) that vacant seats cure, which takes only a restart.

## What there is

The status names the member that is waited for, and three ways on: its own disk, an empty one, or `--lost-for-good`. The test `a_member_whose_seat_is_vacant_stands_in_for_a_survivor_that_has_died` is expected to fail.
