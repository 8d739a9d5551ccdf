# A12: a salvage applied a write that was refused

## How it showed

A listing was stored with a routing, and a write without it got a 409. The first record was lost for good, and the salvage had what was refused
(`testing/reproducers/storage/salvage_applies_a_write_that_was_refused.py`). Reading showed worse. Once such a write had been applied, its version passed for known, so a later write with the right routing,
which had been acknowledged, was refused in the salvage and kept nowhere.

By reasoning, three more ways led there: a write that had been over its budget; one to a sound index, in an epoch whose budget it shared with an index that has lost rows; and a `create` of
an id that a gateway had made up in the lost record, which the proof of ids takes for a new one.

## The cause

A partition's log has the writes, but not what came of them.

## The fix

The groups know. Each version that is made gives its id a posting in one group, and a delete takes that away. So `salvage` counts those postings in that group's record of the epoch.
If its log has let go of that, it asks the group's checkpoint, where the seq of an id's last version tells which epoch made it (`replica/partition/witness.rs`).

| The groups tell that | The salvage |
| --- | --- |
| The write was not made | Does not apply it. A patch or a delete that may have found its work done already is set aside. |
| It was made | Applies it, whatever its conditions. A patch of what is lost is set aside, and so is a write that fails now for any reason. |
| Only some of an epoch's writes to a document were made | Sets them all aside. |
| Nothing | Applies it as before, and says that it is in doubt. `doubtful.ndjson` has the version that it replaced. A later write that conflicts with it is set aside. |

## Why the last row cannot be better

Take two histories. In the first, epoch 5 stores document 1 with a routing. In the second it stores document 2, with a routing and a source of the same lengths. In both, epoch 6 writes document 1 without
a routing: that gets a 409 in the first, and is acknowledged in the second. Now lose the partition's record 5, its staged slice, and the groups. The coordinator has only the batches' ids and the counts of their writes,
which are the same. So is record 6, and no checkpoint has got that far. The same bytes are left, and the write must be absent in one history and present in the other.
A new format would only be one more witness that can be lost. So `salvage` keeps both outcomes, and takes neither for certain.

## The test

`a_salvage_applies_no_write_that_the_groups_logs_show_was_refused` and `a_salvage_applies_no_write_that_the_groups_checkpoints_show_was_refused`. Both fail with the earlier binary.
`after_a_record_that_no_log_has_a_salvage_keeps_every_write_and_invents_no_document` now runs both with the groups and without.

Random bulks on 40 ids, with routings, patches, deletes and bad documents, were salvaged 80 times from one to three nodes without up to three of their records, and with all, some or none of the groups.
The earlier binary broke a check 60 times. This one had no version that never was, and none that differed from the last acknowledged, unless it was listed or in a lost record.

## What it cost

Nothing for a running cluster, and no format changes. A salvage that lacks a record or some rows reads the groups' logs, and if need be verifies their checkpoints. A backup may have one more file.

## Attacked

Three clients at once sent bulks to two indexes, with nested objects, ids of 500 bytes or with NULs, `if_seq_no`, external versions and idempotency keys. Some 650 salvages were made of directories that `de33e19`
had written, of upgraded ones, of ones whose groups lagged, and of regrouped ones. They lacked up to three records, and the groups were whole, gone, spoilt, or left with only their checkpoints.
None changed its input, and none had an unlisted version that never was. The last acknowledged write of each document was in the backup or in one of its lists, unless its own record was lost.

A bulk over two indexes ran out of its budget, and the segment of the costly index was lost. What had been refused in the sound index was not applied, and without the groups it was listed.
`restore` took a salvage that had both lists, and gave the same documents. `_bulk` took both lists.

The third row of the table has a price: an acknowledged replacement is set aside if its epoch has another write to that document which failed or changed nothing.
