# `--lost-for-good` did not reach a member that had restarted

An independent check of the promises lost b1 while c1's seat was vacant, started c1 again, and gave a1 `--without-seed` and `--lost-for-good`, as the manual says. Nothing was served.

## The cause

The flags were a1's alone, and c1's own recovery still waited for b1.

## The fix

From cluster version 9, a1 passes the operator's word on in its reports, until it has registered. A member goes by that if either of the two has no vote. That is as safe as an empty disk in the lost one's place, which would tell it nothing either. Before version 9, c1 needs the flags too.
It costs a byte in each report.

At first it went by the word only if its own seat was vacant. An independent test of that fix showed the same outage if the seat was only suspended, and if the flags went to c1 while a1 had restarted.
`lost_for_good_misses_a_restarted_survivor.py` shows the second, and `seats.rs` has a test of each.

The first tests are `an_operators_word_to_the_survivor_also_ends_the_recovery_of_the_vacant_seat` and `lost_for_good_as_advised_does_not_cure.py`.
