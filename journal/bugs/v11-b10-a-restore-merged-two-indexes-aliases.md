# A restore merged the aliases of two indexes

**Who found it.** An independent test of backups.

**How it showed.** `shop-live` and `users-live` became one alias, which found the documents of both.

**The cause.** The check saw one index at a time.

**The fix.** Two aliases may get one name only if they have the same indexes and the same definitions, among all that are restored.

**The test.** `restore_merges_the_aliases_of_two_indexes.py`.

**What it cost.** Such a restore gets a 400.
