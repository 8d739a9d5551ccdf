# A12: a salvage made a document that never was

## How it showed

A listing was replaced and then repriced, and the record of the replacement was spoilt in the only log. The salvage had the first product at the second's price
(`testing/reproducers/storage/salvage_makes_a_document_that_never_was.py`).

## The cause

A missing epoch was taken for one that had changed nothing. Siblings: an upsert, a `create` or a write with a condition could succeed where it had been refused,
and all of those could happen where a segment was lost, and not a record.

## The fix

First, less is missing. A record is its sealed epoch and its slices, and the coordinator's log and the staged slices usually still have both. `salvage` joins them again,
for epochs that are known to have been committed. The reproducer now gets the exact document.

Where that fails, any document may have changed. A write that depends on the old version is applied only if the document has been replaced or deleted since the gap.
One with `if_seq_no` or an external version never is, as numbers and seqs may have differed. Those that are not applied go to the backup's `set-aside.ndjson`, so no
write that can be read is thrown away (`replica/partition/uncertain.rs`). A `create` is applied if a gateway made its id up, as nothing can have taken that.

## The test

`after_a_record_that_no_log_has_a_salvage_keeps_every_write_and_invents_no_document`, which fails with the earlier binary.
`a_salvage_changes_nothing_and_keeps_what_any_directory_has_whole` now removes the staged slices too, so that its record stays lost.

## What it cost

Nothing for a running cluster. After a gap that cannot be filled, edits of documents that the lost record never touched are set aside as well: what is left cannot tell them from the others.

## Attacked

- **An id that only looked made up,** as any of 20 letters and digits does, had its `create` applied where the lost record had taken the id. A made-up id is a hash of a number that the gateway
  drew shortly before its batch's, so `salvage` now looks for that number (`replica/ids.rs`), and sets the write aside unless it finds it. That costs up to 16,384 hashes for each other id of that length.
  The test above has both kinds now, and failed first.
- **Acknowledged writes were thrown away.** To replace a document costs in proportion to the old version. Where the lost record had made large documents small, a later bulk ran out of its budget
  in the salvage alone, and its last writes were neither applied nor set aside. They are set aside now. `a_write_that_a_salvage_finds_costlier_than_it_was_is_not_thrown_away` failed first.

A write that had been refused could [still be applied](a12-salvage-applied-a-write-that-was-refused.md), and the proof of ids has a hole, which is told there too.
