# C12: a repartitioning and clients' writes starved each other

**How it showed.** With `--memory 1G`, writes of 100 KB got a 503 throughout a repartitioning (`testing/reproducers/regrouping/repartitioning_refuses_large_writes.py`). Under 160 edits a second of
15 KB each, it never ended (`testing/reproducers/regrouping/repartitioning_never_ends_under_writes.py`).

**The cause.** The transfer was charged to the throttle of large writes, and was never refused by it, so they waited for it. And it waited for small writes, which did not wait for it.
Every row that is written must be sent too, so once the writes took half of the rate, the cursor fell behind for good.

**The fix.** The transfer has a pace of its own (`replica/partition/transfer_pace.rs`), and no write waits for it. It gets the memory that the writes of the last 7 s leave, but at least a quarter of
that share. And it may always send twice as many bytes as the writes add in rows.

A fixed share of the throttle would not have done. Writes that take four fifths of it would have to be cut by half before the cursor gained on them, and would then fail.

**The tests.** `large_writes_do_not_wait_for_a_transfer` and `a_transfer_outruns_writes_that_take_most_of_what_the_memory_allows`, in `testing/sim/tests/repartitioning.rs`. Both failed first.
`a_transfer_gets_what_the_writes_leave_but_stays_ahead_of_them` has the arithmetic. Both reproducers hold, and the second now ends in 8 s.

Three more loads ran while three nodes of 1G with 30 MB grew to nine: two clients sending bulks as fast as they could, nine patching large documents, and one writing 100 KB twice a second. No write failed, in the
regrouping either. The repartitioning took 5 to 12 s, and the largest node grew from about 200 MB to at most 275.

**What it cost.** Memory, while a repartitioning meets writes at their limit. The parcels then come on top of the writes' share: an eighth of it at the old partitions and as much at the new, or up to the whole of it at each if the
documents have hardly any postings. A parcel takes about its own size, and not five times that as a write does. An idle cluster repartitions at the same rate as before. No format or message has changed.

## Attacked

Three nodes became nine while six clients sent bulks of 15 KB documents without postings, as fast as those were taken. No bulk failed, and the rate fell by under a tenth. Each was one run of a debug build.

| `--memory` | Writes | The repartitioning took | The most that a node had allocated, before | And during it |
| --- | --- | --- | --- | --- |
| 2G | 9 MB/s | 13 s | 529 MB | 635 MB |
| 6G, at a copy rate of 1,000 | 33 MB/s | 29 s | 1,703 MB | 2,540 MB |
