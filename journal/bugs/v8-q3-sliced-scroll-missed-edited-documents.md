# Q3: A sliced scroll missed and repeated edited documents

An independent test of searches edited prices while it opened the four slices of a scroll. Some documents were in no slice, and others in two.

## The cause

Each slice is a scroll of its own, with its own epoch. A document's slice went by its `_seq_no`, which each edit changes.

## The fix

Slices go by the id. Groups do not know ids, but each row has its id's slot, a hash of eight bits, so a slice is a range of slots and nothing is indexed anew.
Reading the ids would have spread documents over all 1,024 slices, at the price of a fetch of every match in every slice.

An older gateway may serve another slice or the next page, so epochs before cluster version 9 keep the old rule. That is right under one point in time.
For a new scroll it cannot be made right, so until the upgrade is finished that gets a 400, which names both ways out. Scrolls that are already open go on.

The tests are `the_slices_of_a_scroll_give_each_document_once_though_it_is_edited_between_their_openings` and `slices_need_a_point_in_time_before_version_9_which_keeps_them_through_the_upgrade`.

## The cost

Of more than 256 slices, the rest are empty. Sliced scrolls are unavailable during the upgrade.
