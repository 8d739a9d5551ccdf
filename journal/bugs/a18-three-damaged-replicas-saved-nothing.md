# A18: three damaged replicas saved nothing

## How it showed

With one bad bit in each replica of a partition, `salvage` wrote a backup of no documents (`testing/reproducers/storage/three_damaged_replicas_lose_all.py`).

## The cause

A replica with any damage was passed over whole.

## The fix

A damaged segment is opened all the same, since each of its lines has a checksum. All copies are brought to the same epoch by the pooled logs, and a version has the same seq in each.
So the rows that the best copy cannot read, or whose segment it has lost, are read from the next (`replica/partition/salvage.rs`). That works within one index, and within one segment.
Rows that no copy has are left out, and `salvage` says so, in a dry run too.

## The test

`a_salvage_changes_nothing_and_keeps_what_any_directory_has_whole` damages three copies in the same segment. Before the fix it failed at an earlier step, that of A12.

## What it cost

A damaged partition is read twice, with all its copies' logs applied in memory. The cluster itself still stays down.
If every copy has lost a whole segment of one index, the log's edits of the documents in it may be lost.

## Attacked

With one bad bit in each copy, and edits in the log, half of the documents were lost. An edit that met a bad line made its copy leave the whole segment out, and so did all three.
Now such a copy is also read as it was at its checkpoint, for the rows that no other has. Those may lack the log's partial updates, and `salvage` says that some may be old.
The test is `an_edit_of_a_damaged_row_does_not_cost_its_whole_segment`.
A segment whose footer is bad, or which lacks one of its two files, is still lost whole unless another copy has its rows.
