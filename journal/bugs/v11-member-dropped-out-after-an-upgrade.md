# A member dropped out after an old build had tried to register

**Who found it.** The simulation of upgrades under faults, after other changes had shifted its schedule.

**How it showed.** A member went back to 0.9 just as the upgrade was finished, and was refused. It then registered with this build. At its next start it dropped out, saying that the best of the logs lacked its registration.

**The cause.** A member that recovers looks at a peer's log by replaying only the registrations after its snapshot. That left out the end of the upgrade, so the replay admitted the old build, and then refused the later registration as outdated. By reading, 0.10 has this too. The next snapshot ended it.

**The fix.** That replay also finishes the upgrade. It still leaves out removals, so by reading the bug remains if an old node was removed after the same snapshot.

**The test.** `a_look_at_a_log_refuses_the_old_build_that_registered_after_an_upgrade`, which was not run on the old code, and `typos_are_exact_while_a_cluster_is_upgraded`, which failed there.

**What it cost.** Nothing that can be measured.
