# K41: the second edit of an outgrown document made other writes time out

[The first fix](v8-k41-one-edit-failed-other-writes.md) left this, as `testing/reproducers/overload/second_outgrown_edit_fails_other_writes.py`. Deleting that document, of 40 million values, took 8 s and failed another client's write too.

## The cause

A partition took any version of about the size that it had indexed before, whatever the grant. A deletion read every number of the old version again, though numbers have no postings to take back.

## The fix

From cluster version 9, a second try's grant says that it is beside other writes. The document is then held to 840 million whatever it was before, and a larger one gets the last try, which waits for a lull.
Only the new version is judged. So it can always be deleted, replaced by any document that would be taken as new, or shortened to below that bound. Those writes skip the old version's multi-fields of numbers.

To let in every edit that shortens the document at all would have let a client stall the cluster for one byte.

The tests are `beside_writes_a_far_outgrown_document_is_shortened_or_deleted_but_not_indexed_at_its_size_again`, `such_an_edit_waits_too_once_its_document_has_been_indexed_at_that_size_and_a_deletion_does_not`
and `the_deletion_of_an_outgrown_document_takes_back_the_same_postings_without_reading_its_numbers`.

## What it cost

A byte in each grant. On a cluster that is never quiet, no edit leaves such a document as large as it was.

## What is left

A client that begins to write just after a lull waits for the whole edit, which with its tries took 22 and 29 s: `testing/reproducers/overload/write_after_a_lull_meets_an_outgrown_edit.py`. So does one beside a copy, a restore or a reissue of that document. Deleting ten million postings held writes for 2.9 s.
Only [building a version aside](e6-a-bulk-holds-up-other-writes.md) would cure that, short of refusing what the manual offers.

## A last attempt

With a release build on six shared cores, the epoch of the reproducer's edit held the watermark for 10 and 11 s. One of ten million postings held it for 3.1 s.

| Option | Why it is no cure |
| --- | --- |
| [Price the edit at its gateway](v9-an-outgrown-edit-chose-a-type.md) | That spares the partitions only the tries that fail, which held the watermark for 1.4 s at most. The one that succeeds is the long one. |
| Make it quicker | Sorting takes a quarter of the time, reading the same numbers for each multi-field as much, and page faults a seventh. Without the first two it would still take the whole default `timeout`. |
| A longer lull | The client that writes just after it would fail all the same. |
| Refuse it, with a 400 | That would keep the contract, but `bb576157` offers edits of up to 4,000 million. |
