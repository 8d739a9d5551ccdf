# C2: members that had new addresses never met again

**How it showed.** After two members had been replaced at new addresses, a power cut stopped the cluster for good
(`testing/reproducers/consensus/replaced_members_never_meet_after_power_cut.py`). So, often, did giving all machines new addresses while they were down
(`testing/reproducers/consensus/members_at_new_addresses_lose_each_other.py`). Every seed was right.

**The cause.** Any roster took the place of the seeds. But a member that has just started has only its snapshot's roster, and even the newest has the old address
of a member that has yet to register. The members then called dead addresses, and without a leader no better roster could come.

**The fix.** Where a seed and the roster differ, a node calls whichever answers as that member (`coordinator/client/seats.rs`). It tries the roster's address first only if that
roster is *current*: no older than its own registration, or from a member that has applied its own. A machine that a current roster says has been replaced is never called. An
older roster cannot bar one, since the seat may have gone back to that address.

**The tests.** `members_that_were_replaced_since_the_last_snapshot_meet_after_a_power_cut`, `members_meet_though_the_last_snapshot_says_that_their_machines_have_been_replaced` and
`members_that_all_move_while_they_are_down_meet_at_their_new_addresses`. `a_member_that_moves_with_its_disk_is_found_by_those_that_go_on_running` guards what worked before.

**What it cost.** A node whose seed is not where a member has moved with its disk makes one more call every 250 ms. No format or message has changed.

## Attacked

**Found: a stale answer that passed for fresh.** A gateway had an old seed, whose address had gone to another member of the previous build, which does not say who it is. When the
member that was meant fell silent, the gateway tried that seed, counted the other member twice, and answered on the minority side. The less likely of the two places is now a
*guess* (`Peer::guessed`), where only a node that introduces itself is called. So a member that still runs the previous build is found only at the likelier place.
The test is `a_silent_member_is_not_looked_for_at_an_old_seed_that_another_may_have`, which failed first.

**Members of the previous build still have the bug.** A cluster that `de33e19` had founded was left at version 6, and all three of its real processes were moved up to 12 times in a row.
With all upgraded, or any two, it started after each of 60 moves. With one or none it hung by the third, in five runs of five: the old members call the dead addresses, and
the upgraded one does not call them at a guess. Starting them with this build cured it each of the three times that it was tried, with no need to finish the upgrade. `EPOCHAL_MAX_VERSION=6` has a node pass for such a member.
