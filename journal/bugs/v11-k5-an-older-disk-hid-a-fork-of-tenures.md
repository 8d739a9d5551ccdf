# An older disk hid a fork of tenures

[The entry on syncing claims](../repair/syncing-claims.md#what-it-costs) suspected it. `claims_that_an_older_disk_has_forgotten_hide_no_fork_while_its_clock_is_right` shows it in the simulation.

Beside a vacant seat, a member claims its seat twice from a replaced machine. Its disk then goes back, and it claims once from the successor. The replaced machine's list is now the later one, and the third member makes a second majority with it.
In 0.9 the wall clock covered that. From cluster version 10 the floor of a claim was the constant 2^60.

## The fix

The floor is 2^60 plus the wall clock's milliseconds. Safety within the assumptions does not rest on the clock, as before, and it costs nothing.

## Why no whole fix is possible

An older disk beside a replaced machine is two older disks. If the member's disk goes back to before the replacement, and it finds the old machine, both are exactly as they once were, when they rightly went on alone. The third seat is vacant, and nobody else need be in reach.
So any rule that let them go on then lets them now. `an_older_disk_beside_a_replaced_machine_is_a_second_loss` in `testing/spec/src/vetting.rs` finds such a history. The guarantees exclude it, as they do the story above with a wrong clock too.
