# A12: a salvage deleted or dropped what was left

## How it showed

A dry run deleted every segment of a survivor whose manifest was absent. One bad bit in a record that was not needed lost a whole partition
(`testing/reproducers/storage/salvage_deletes_or_drops_what_is_left.py`).

## The cause

It opened a survivor as a node would, which tidies up and refuses any damage.

## The fix

`salvage` has a host that cannot write (`Host::read_only`). It reads every intact record of every log that it is given, pools them, and applies those after the checkpoint.
If one is nowhere, it goes on with the next, and says through which epoch nothing is missing. A copy that was half put in place is read where it lies.

## The test

`a_salvage_changes_nothing_and_keeps_what_any_directory_has_whole`, which failed before.

## What it cost

Nothing for a running cluster.
A store whose manifest is lost still gives only what its log has.

## Attacked

Some hundreds of salvages were run on three directories with files flipped, cut, emptied, zeroed or removed, and compared with what had been written. None failed or hung, and
none that lacked a document claimed to be whole. What they lost needlessly is [under A18](a18-three-damaged-replicas-saved-nothing.md).

A partial update after a record that is nowhere could give [a document that never existed](a12-salvage-made-a-document-that-never-was.md).
