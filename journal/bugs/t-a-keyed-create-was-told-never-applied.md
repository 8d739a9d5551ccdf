# T: The retry of a request that had made its index got a 400

**How it showed.** Found by the check of promises, with `testing/reproducers/writes/keyed_create_is_told_never_applied.py`. If a template that clashed with its mapping was put between a keyed `PUT /index` and its retry,
the retry got a 400. And the copy of a request that had got that 400 made the index once the template was gone.

**The cause.** The failure to merge the template was returned at once. Only later failures went to the coordinator, which keeps the outcome of a key.

**The fix.** All that follows the reading of the templates goes that way (`http/manage/indexes.rs`).

**The test.** `the_copy_of_a_new_index_is_answered_alike_whatever_templates_come_and_go` failed without the fix.

**What it cost.** With a key, that 400 takes an epoch.

## Attacked

Copies of 24 kinds of keyed request, sent after the catalog had been put into each of six states, always kept their status and changed nothing. The copy of a refusal may have another `error.type`, or lack its `index`.
