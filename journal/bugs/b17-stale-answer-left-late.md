# B17: A stale answer left after its five seconds

**How it showed.** A gateway that was cut off sent an answer over 20 s after its snapshot had been replaced:
`testing/reproducers/search/stale_answer_leaves_after_five_seconds.py`.

**The cause.** The view's age was checked when the documents had been read. Writing, filtering, indenting and compressing the answer came after that.

**The fix.** A stale read carries its expiry into the reply. Filtering, indenting and compressing stop there, and the clock is read once more when the
response is complete. If it has expired, the client gets a 503.

**The test.** `a_stale_answer_that_takes_long_to_write_does_not_leave_after_five_seconds`.

**What it cost.** Such reads are refused. Fresh ones are as before.

## Attacked

Each caller of a read was checked for dropping its expiry. `_cat/indices`, `_cat/shards` and `_cat/aliases` did: with `min_epoch`, a gateway that was cut off answered from a stale snapshot, did not
name it, and did not look at its age again. Such a table now has the header `Epochal-Epoch`, and expires like any stale answer. `a_stale_table_names_its_epoch_or_is_refused` failed without this.
No table was seen to leave after more than five seconds.

The test once failed with a 200 after 17 s. The test was at fault: SIGSTOP takes effect some time after it is sent, so a peer still answered, and the read was fresh, which has no time limit.
On busy cores, 24 of 40 reads sent straight after the signal were fresh. After waiting until every thread had stopped, as the harness now does, none of 40 was.
