# Q3: A sliced scroll missed and repeated edited documents

An independent test of searches edited prices while it opened the four slices of a scroll. Some documents were in no slice, and others in two.

## The cause

Each slice is a scroll of its own, with its own epoch. A document's slice went by its `_seq_no`, which each edit changes.

## The fix

Slices go by the id. Groups do not know ids, but each row has its id's slot, a hash of eight bits, so a slice is a range of slots and nothing is indexed anew.
Reading the ids would have spread documents over all 1,024 slices, at the price of a fetch of every match in every slice.

An older gateway may serve another slice or the next page, so epochs before cluster version 9 keep the old rule. That is right under one point in time.
A first fix refused new sliced scrolls until then. That took a documented feature away for the whole upgrade, so now they work as they did before.

Slices that go by different rules would miss documents that nobody has edited. Nothing tells which slices belong together, so a new one inherits the old rule from any open pin of its index that has it.
The rule is in the pin's token, and so needs no new format. It is handed on for a day at most, or exports that always overlap would never get the new one.
A fixed time of grace would only have moved the border. To go by `_seq_no` for all documents from before the upgrade would have kept the bug for the first edit of each.

The tests are `the_slices_of_a_scroll_give_each_document_once_though_it_is_edited_between_their_openings`, `the_slices_of_a_scroll_agree_before_and_across_the_upgrade_and_then_go_by_the_id`
and `a_point_in_time_keeps_its_slices_through_the_upgrade`.

## The cost

Of more than 256 slices, the rest are empty. Slices that inherit the old rule still have the bug, and their tokens have 56 random bits in place of 64.
A client that ends each slice before it opens the next, with the upgrade's finish in between, gets two rules, and so misses and repeats documents. The cluster has no trace of its earlier slices.

## What is still open

`testing/reproducers/paused_export_by_slices_meets_two_rules.py` shows that last case, and is expected to fail. These cures were weighed, and none was built.

| Cure | Why not |
| --- | --- |
| The coordinator remembers ended slices for a while | A slice that ended before version 9 has left no trace, so the upgrade itself must count as one. Every export in that time would then keep Q3, and a longer pause would still meet two rules. |
| Slice 0 begins a new rule, and the others follow it | Slices that are opened side by side would race, and so get two rules with no upgrade in between. |
| A document from before the upgrade keeps its old slice for ever | This is exact, since no rule ever changes. But each edit must carry that slice into every copy of the row, also through regrouping and repartitioning. That is a change to applying an epoch, for one export in a cluster's life. |
