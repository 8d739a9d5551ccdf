# K65: A huge bulk's answer outlasted a short timeout

**How it showed.** In a run of `huge_bulk_is_answered_late.py`, a bulk of a million short items with a `timeout` of 1 s got its 200 after 2.2 s, and with 4 s after 4.6.

**The cause.** Its instalments went on until a tenth of the time was left. Then a million results had to be written, nearly all of them errors, which takes over a microsecond each.

**The fix.** A bulk of over 10 MB keeps back two microseconds for each item, however much of its `timeout` that is. If that leaves nothing, it gets a 429 before any of it is applied.

**The test.** `nothing_of_a_large_bulk_is_applied_if_its_answer_alone_would_outlast_the_timeout`. In the script, no bulk was late afterwards.

**What it cost.** Such a bulk gives up sooner, by two seconds for a million items.

**What stays open.** One read beside the ten bulks was still 0.19 s late, on two cores that other programs used too. That is [as before](v9-a-bulk-used-up-the-time-kept-for-its-answer.md), and was not traced.
