# R18: Beside a vacant seat, the status named no obstacle

An independent test of recovery paused c1 until its seat was vacant, lost a1, and let c1 return. The cluster was down, as documented, but `obstacles` was empty. After a restart of c1 it advised `--without-seed`, which alone cures nothing.

## The cause

Only a member's recovery had obstacles. There were no words for one that takes part and lacks the only peer with a vote.

## The fix

Such a member names that peer in the status and in its log, with each cure and its condition, once it has missed a leader for three seconds. The advice for a member that is recovering says that it is not enough for a vacant seat.

The test is `a_member_that_lacks_the_only_peer_with_a_vote_names_the_cure`. The fix costs nothing.
