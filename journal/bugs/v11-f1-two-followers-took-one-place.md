# Two followers both took their source's place

**Who found it.** An independent test of followers.

**How it showed.** Each had a repository of its own. Both were promoted as `lossless`, and both took writes.

**The cause.** A claim is a file in one repository, but the fence is the cluster's. It named nobody, so every backup marked its segments as the last, and any follower took that for the answer to its own claim.

**The fix.** The fence names its successor, and so does each later segment. A follower that sees another's name deletes its claim, withdraws its order and follows on, and its `_stop` gets the 409. So does the loser within one repository, which used to stay `PROMOTING`.
If it is forced, it is not `lossless`, and its seqs leap. A fence of version 10 names nobody, so it counts as another's if it has come before the follower's own claim.
The name is drawn after the order, since a copy of a follower's disks has the same number, and passed for it.
A second independent test showed that a fence which a follower had seen under 0.10 passed for its own after the upgrade. That is now judged before any claim: `upgraded_follower_takes_a_place_that_is_taken.py`.

**The tests.** `two_followers_both_take_the_sources_place.py`, `of_two_followers_that_are_promoted_at_once_one_wins_and_the_other_follows_on`, `copy_of_a_follower_takes_the_sources_place_too.py`, `source_of_the_last_release_is_not_followed.py`, and the model `promotion`.

**What it costs.** A field in the catalog and in each last segment.

**What is left.** A source at version 10 cannot tell two followers apart that claim its place through two repositories within the same second.
