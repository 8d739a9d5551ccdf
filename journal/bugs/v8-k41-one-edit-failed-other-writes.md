# K41: one small edit made other clients' writes time out

A review found this as `testing/reproducers/overload/outgrown_edit_holds_up_other_writes.py`. A document of 50,000 words gets 200 multi-fields, and is then patched. On a release build and six quiet cores that took 8 s,
and with 200,000 numbers over 20 s. Other writes failed although they had the default `timeout`.

## The cause

Such an edit may cost 4,000 million units, all on one thread. A profile showed nothing that would gain the factor of two to five: two fifths were page faults, and the rest was spread over analysing, sorting and inserting.
One seventh of the numbers' time went to looking up the same column for each value, which is now remembered.

## The fix

Two promises conflict here. The manual lets an outgrown document be edited, and the contract lets no request stop others' writes. A lower limit would have broken the first for good.

From cluster version 9, a second try may make a document cost only 840 million. If that is too little, a *last try* has the full grant, and the leader takes it only after 5 s without a client's write.
Its gateway waits for that once, and then gives a 429 which says what to do. The last try has a key of its own, which the coordinator finds as it does the second's, so a retry is applied once.
Reissues, copies and restores keep the full grant in their second try, since they must get through on a busy cluster.

Having every outgrown write wait would have needed no third try. But it would have refused edits that take only a second or two.

The tests are `an_edit_that_would_outlast_other_writes_waits_until_nobody_writes_and_is_applied_once`, `only_the_greatest_second_tries_wait_for_a_lull_in_the_writes_of_clients` and
`a_key_lasts_as_long_as_that_of_the_last_try_which_applied_its_write`. A first form waited again and again, until a keyed request had been under way for too long and got a 503.
A second waited just once, and could refuse an edit on a quiet cluster, so it now also waits out a rest of under a second.
The limit was first 720 million. The document of `an_outgrown_document_is_filled_by_a_query_and_restored_into_smaller_nodes` then needed all three tries and the lull, and on a crowded machine its client gave up.

## What it cost

On a cluster that is never quiet, such a document cannot be edited until the other writers pause. A client that sends it again for ever gets no further, and an `_update_by_query` that meets it fails in the end.
On a quiet cluster the edit takes some seconds more. A keyed write that is new takes one more look-up in the coordinator's table.

## What is left

A write that comes just after the lull still waits for the whole edit. A new leader knows of no earlier writes. Later edits of the document had [a fix of their own](v8-k41-a-second-edit-failed-other-writes.md).
