# A2: a member recovered from a machine that had been replaced

**How it showed.** While reading the logs of [another bug](c2-a-replaced-machine-was-called-again.md), and then in the simulation. A member is replaced at a new address, and commits an epoch with one peer alone.
That peer loses its disk, and starts with its old seeds while the replaced machine is running again. It recovers from the old machine and the third member, neither of which has the epoch, and
elects a leader with them. The acknowledged write was gone from the log, and the cluster stopped.

**The cause.** Recovery believed whoever answered for a seat. Until a member has a current roster, that is whoever is at its seed. The fence and the survey could also be answered by different machines.

**The fix.** Recovery notes where each answer came from. If the best of the three logs says that a machine has been replaced, both rounds are made again, with its successor.
They are also made again if two machines answered for one seat.

**The test.** `a_member_with_old_seeds_does_not_recover_from_a_machine_that_has_been_replaced`, in `testing/sim/tests/identity.rs`, which failed first.

**What it cost.** Such a member now waits for the successor, as it does when the old machine is off. A start reads the registrations in the log twice more. No format or message has changed.

## Attacked

- **An emptied old machine still counted,** as a disk that had forgotten. With one member on an older copy, which the promises allow, that made two, and the same story lost its write. Now no replaced
  machine counts. The test above has both cases, and the second failed first. So a seat cannot go back to a former address while the other members are down, unless those start with `--without-seed`.
- **The operator was told to start the old machine,** which was running, "with its disk or with an empty one". The message now names the successor, and gives `--without-seed` the seed as it was configured.
  The test is `a_member_says_that_it_waits_for_the_successor_and_can_do_without`, which failed first.
- By reading: with two replaced machines, each round forgot the successor that the last had found. And the whole log was fetched four times a second while a successor was down, which is now once.

`seats.rs`, the aliases of `Rpc` and the fence were read for other races between threads, and none was found.
