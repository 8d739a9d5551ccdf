# A write by a query that the source refused was called applied by its successor

**Who found it.** An independent test of followers.

**How it showed.** In nearly every planned promotion, some of 16 clients got a 503 and then a 409 `already_applied_exception`, and were never applied.

**The cause.** Such a request claims its key with its first bookmark, and every claimed key passed on as decided.

**The fix.** The claim of a request that keeps a receipt is tentative, and no follower gets it. The key is confirmed in the epoch of the first batch, of a switch or a reveal, or of a final answer.

**The tests.** `refused_write_by_a_query_is_said_to_be_applied.py`, and `a_write_by_a_query_that_a_fence_meets_is_applied_once`.

**What it costs.** A second record for each such request.

## A write that had no room

A second independent test found another route. A write's first try claims its key though its epoch has no room for it, which only the partitions know. If no later try was applied before the fence, the successor called it applied.
The same held for a try that met an unforeseen field, and for a second try that needed a last.

**The fix.** From cluster version 11, a keyed request's slice names its claim and how many writes it has. A partition gives the kept results a second term if all of its writes call for another try. Whoever saves keys for followers
adds up those lists, and has the coordinator leave the claims of such tries out. A successor therefore looks for the key of every later try, and not just of the second and the last. `testing/spec/src/inheriting.rs` has the rules.

**What was considered.** The gateway could propose that its try has come to nothing. But a fence, a crash or a forced promotion can fall between the two epochs, and the partitions' results are there in the very epoch of the claim.

**The tests.** `a_write_whose_first_try_had_no_room_is_applied_once_by_a_successor` and `refused_costly_edit_is_said_to_be_applied_by_a_successor.py`.

**What it costs.** Some 15 bytes in each slice of a keyed request. For each page of keys that it saves, a continuous backup asks the members and every partition once more. A follower must be at version 11 before its source, as the upgrade's steps say.
