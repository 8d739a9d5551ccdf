# C2: a member went back to calling a machine that had been replaced

**How it showed.** `a_dead_coordinator_is_replaced_at_its_address_or_at_another` failed once in CI: the leader was killed, and the two members that were left elected nobody.
It did not fail in 80 more runs, nor in 1,200 rounds of its last step. With pauses put into the two windows below, 3 runs of 8 failed, with logs of the same shape.

**The cause.** It came with [the fix for C2](c2-members-never-met-again.md). A member that starts with an old seed lists the places where its peer may be, and probes them. It looked twice at whether its roster
was current: once for the list, and once to remember that for after the probe. Another thread could learn in between that the roster was current. The old machine then answered the
probe, nothing seemed to have changed, and calls went to it until the roster next changed. The simulation has one thread, and cannot show that.

**The fix.** After the probe the list is made again, while no news can come, and the answer counts only if the list is the same.

**The test.** `a_search_that_began_with_a_doubtful_roster_does_not_bring_a_replaced_machine_back`, in `coordinator`, which failed first.

**What it cost.** Nothing.
