# T: Java's high-level client took a failed search for a success

**How it showed.** Found by a tester of the clients. For a search of a missing index in an `_msearch`, `isFailure()` was false and the error was gone (`testing/reproducers/clients/java_takes_a_failed_search_for_a_success.py`).

**The cause.** That client reads any member but `error` and `status` as the start of a result. Whole errors already went to it without an epoch, but not those inside an `_msearch`.

**The fix.** Those go without one too. The answer as a whole still has it.

**The test.** `a_failed_search_of_several_has_only_its_error_and_its_status`. The real client, 2.19.2, now reports the failure.

**What it cost.** Nothing.

## Attacked

The change was only read, and nothing was found.
