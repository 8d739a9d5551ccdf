# D10: searches that were slow to compile took every thread

**How it showed.** Ninety searches of 96 KB at each of two gateways of 1G stopped all writes until their timeout
(`testing/reproducers/overload/small_slow_searches_take_every_thread.py`).

**The cause.** Long work leaves its worker, which needs another thread to go on. Only requests with large accounts took turns at that, so small ones
could take the whole pool. Then nothing replaced the workers, and nothing synced the logs, whose jobs were in the same pool.

**The fix.** Jobs have a pool of their own (`platform/real/threads.rs`). Work that a small request can make long, which is compiling, analyzing,
highlighting, inner hits and field capabilities, takes one of 16 turns (`in_turn` in `platform/long_work.rs`). At most half of the pool has a turn or
waits for one, and a request beyond that gets a 429. Requests with no such work never wait for a turn.

**The tests.** `jobs_run_while_long_work_has_every_thread` and `work_that_takes_turns_leaves_the_workers_their_threads`.

**What it cost.** A node of 1G refuses the 33rd such request that computes or waits at one moment. A pool now has room for at least 48 threads,
where a node of 256M had 16. No format or message has changed.

## Attacked

**Found: slow searches kept out every `regexp`.** Each took a turn, however simple. Beside 36 clients with slow searches, 37 of 38 searches for `ta.*` got a 429. The first few
short patterns of a request are now tried within 32 KB, with no turn. The test of that bound is `only_the_first_few_plain_patterns_of_a_request_need_no_turn`. Work that really is long still competes for the turns.
