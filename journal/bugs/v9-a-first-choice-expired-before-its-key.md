# A first choice expired before its request's key

**How it showed.** It was a lead from an independent reading of [the fix for four requests](v8-four-requests-ignored-idempotency-keys.md). Its test was not run on the old code.

**The cause.** The choice was kept for ten minutes from the first copy. If that died before it acted, and a copy nine minutes later did, a retry three minutes after that chose again. It could cancel later tasks, or be told an API key that had never been added.

**The fix.** From cluster version 9, each copy that is told a first bookmark renews it.

**The test.** `a_first_choice_is_kept_for_ten_minutes_after_any_copy_that_may_have_acted_on_it`.

**What it cost.** The key of such a request is as good as new 11 minutes after its last copy, and not its first.
