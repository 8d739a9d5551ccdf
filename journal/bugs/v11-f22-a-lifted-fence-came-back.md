# A fence that was lifted came back

**Who found it.** A lead of the independent tests of followers and backups.

**How it showed.** A source that took writes again was fenced anew by its old repository, and no follower could begin there.

**The cause.** The claim stayed in the store.

**The fix.** The coordinator remembers whose fence was lifted, and registering the backup deletes that claim. A forced claim has another name than the same follower's planned one, so it still fences. To ignore the claim in place of deleting it was dropped, since its follower may claim again.

**The test.** `a_source_whose_fence_was_lifted_is_backed_up_and_followed_in_the_same_repository`, and `lifted_fence_comes_back_with_the_backup.py`.

**What it cost.** Nothing. A fence of cluster version 10 names nobody, so its claim is removed by hand.
