# A fast clock before an upgrade split the cluster

[The entry on syncing claims](../repair/syncing-claims.md#beside-version-9) admitted it, and nothing had shown it. `fast_clock_before_an_upgrade_splits_the_cluster.py` now does: both sides acknowledged writes, and one side's were lost.

## The cause

A member of 0.9 claims its seat from a replaced machine, on a full disk and with a fast clock, and forgets that. It is then upgraded, and its next claim goes by the right clock. So the replaced machine's list is later in every seat, and the third member takes it.
That third member must have been upgraded first, or its own new claim shows the fork.

## The fix

A synced claim is a multiple of 1,024, and one of 0.9 is a time in milliseconds. A list that would put a claim of 0.9 in the place of a synced one now counts as a fork, if it has other news too (`Tenures::is_suspect`).
The replaced machine's list always has other news, since it differs about its own seat. A member that has only gone back to 0.9 changes one seat, and is believed as before. No message has changed.

To number claims above any clock from the first start would also have cured it. But a member that went back to 0.9 would then be unsafe with a right clock.

`succession.rs` now has a member that is upgraded after such a claim. It broke the first draft, which missed a claim of 0.9 that a fork had since taken away. The unit test is `a_claim_that_an_older_build_has_forgotten_does_not_pass_for_a_later_one`.

An independent test of this fix found that a member held its own ballot against its file of tenures, which 0.9 leaves stale. So the second try of an upgrade unseated all members (`second_try_of_an_upgrade_unseats_all_members.py`). Its own ballot is now believed.

That test also found the mirror of the bug (`fast_clock_before_going_back_splits_the_cluster.py`): the fast claim is this build's, and is forgotten by going back to 0.9, which does not read that file. So the rule now goes both ways.

## Claims that looked synced by chance

One claim of 0.9 in 1,024 is a multiple of 1,024, and nine pass once a fork has taken them away. So this build now marks its claims: their nonces are odd, and those of 0.9 and 0.10 are even. Both only compare nonces.
A claim is suspect if its mark differs from that of the one that it would follow. So is a seat that has gone to nobody, if its number is more than a few forks above the claim that the member knows.
The model's old claim now has such a lucky number, and breaks it without the marks. The unit test is `nor_does_it_if_its_number_happens_to_be_one_of_this_builds`.

I first doubted every claim that was not marked on both sides. The model then never settled, since each fork made the claims that followed it suspect. So where the member itself has the seat as nobody's, only the numbers count.

## What it costs, and what is left

If a member is upgraded from 0.9, or goes back to it, while another restarts or is away, they may recover once more.
So they may if one changes between 0.10 and this release at cluster version 9.
The member that meets the replaced machine must run this release, since 0.9 and 0.10 take the list. Only a claim above any clock would show them the fork, and that makes going back unsafe with a right clock.
Chance still plays a part if that member has the forgetful one's seat as nobody's just then. That is between a fork and the next claim, and the forgetful member decides nothing with it meanwhile.
