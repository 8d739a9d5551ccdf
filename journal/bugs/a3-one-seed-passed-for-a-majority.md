# A3: one seed passed for a majority

**How it showed.** A member that ran for three seconds with itself as its only seed elected itself and forked the log, and epochs later went
back. A gateway with one seed served that member's old watermark as fresh. See `testing/reproducers/consensus/member_with_one_seed_forks_the_log.py` and
`testing/reproducers/consensus/one_seed_passes_for_a_majority.py`.

**The cause.** The size of a majority came from the settings, and nothing compared those with the cluster.

**The fix.** Before a member takes part, it reads from its own log how many members the cluster was founded with. If it has another number of
seeds, it stays out and is `failed`, with that reason. The log has always held this, so it works on the directories of earlier builds.
No node uses a connection to a member that has another number of seeds. Members of the previous build do not tell theirs, so a majority is also
counted against the layout's number of copies, and a node that finds another number there stops.

A member whose seeds are in another order is not the seat that its peers mean, so they do not talk to it. Any other node still finds the members
through the roster.

**The test.** `a_member_that_is_its_own_only_seed_takes_no_part` and `a_gateway_does_not_take_its_only_seed_for_a_majority`, in
`testing/sim/tests/identity.rs`, at both cluster versions. Both fail with the checks taken out. Random runs give nodes one seed, or seeds in
another order. Both reproducers hold.

**What it cost.** A member decodes its snapshot and its log twice more as it starts. A gateway that ran with one seed of three no longer serves.

## Attacked

Seeds in another order on one, two or all members, and a lone seed with an empty or a partly deleted directory, were followed through the code. None forks
the log. A node with wrong seeds stays up as `failed`, like one that was replaced or removed. It neither votes nor answers, and that was left so.
