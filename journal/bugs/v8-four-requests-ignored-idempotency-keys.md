# Four kinds of request ignored an `Idempotency-Key`

**How it showed.** A search for the mistake of [the repositories](v8-repositories-ignored-idempotency-keys.md) found it again. A late copy cancelled later tasks, closed later points in time, undid a later `_rethrottle`, brought back a revoked API key, or revoked its successor.

**The cause.** None of these endpoints passed its key on.

**The fix.** The first copy keeps its choice and its answer in a bookmark, and all copies keep to that (`Request::first_choice`). Every copy of a `PUT` of an API key must be told the same secret, which the cluster
must not store. So the bookmark has a random seed, and the secret is a hash of that and of the admin's own key. A copy under another admin's key gets a 422.

**The test.** `a_late_copy_cancels_no_later_task`, `a_late_copy_undoes_no_later_rate`, `a_late_copy_closes_no_later_point_in_time` and `a_late_copy_of_a_keyed_change_of_an_api_key_has_the_same_answer_and_no_effect`.

**What it cost.** With a key, these requests take one more epoch. A gateway of the last release still ignores the key.
