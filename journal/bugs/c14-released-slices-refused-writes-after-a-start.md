# C14: After a bulk load, restarted replicas refused all writes

**How it showed.** A rolling restart of small nodes after a load made every write fail for 10 s, while health was green:
`testing/reproducers/regrouping/restarted_replicas_refuse_all_writes.py`.

**The cause.** A start reads back the whole staging log, which is trimmed a file at a time and so holds up to 16 MB of slices that were released long ago. They counted
against the bound on staged bytes until their deadlines.

**The fix.** Slices that are read back are kept as before, but only those that have come since count.

**The test.** `slices_that_are_read_back_at_a_start_leave_room_for_new_ones`, whose slice was refused before.

**What it cost.** For 30 s after a start, a partition may hold its bound of new slices beside those that it read back.

## Attacked

Three nodes of 768M were loaded for 8 s and then all killed at once: once, twice and three times running, so that each start read back what the last had. Every write succeeded as soon as health was green, within 0.1 s,
and no node had 200 MB. Nothing was found.
