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

## An export that pauses over the upgrade

A client that ended each slice before it opened the next, with the upgrade's finish in between, got two rules in silence: `testing/reproducers/upgrades/paused_export_by_slices_meets_two_rules.py`.
The cluster has no trace of its earlier slices.

The rule now hangs on the index. One from before version 9 gets the new rule from the first slice 0 that inherits nothing, and the catalog notes that.
Until then any other such slice gets a 400, which says to begin again. It first waits three seconds for slice 0, since workers that start together come in any order.
The refusal changes nothing, so a worker that only repeats its own slice is refused again. The script now begins again when it is told to.
The test is `a_slice_is_refused_if_the_earlier_ones_of_its_export_may_have_ended_before_the_upgrade`.

That costs a proposal and a set in the catalog, both of version 9. An older index's first export fails if it does not begin with slice 0.

| Other cures | Why not |
| --- | --- |
| The coordinator remembers ended slices for a while | The upgrade itself must count as one. Every export in that time would keep Q3, and a longer pause would still meet two rules. |
| Slices that come before slice 0 get the old rule | A new export in another order would then get two rules in silence, with no upgrade in between. |
| The first slice after the upgrade is always refused | Every shop's next export would fail. |
| A document from before the upgrade keeps its old slice for ever | Each edit must carry that slice into every copy of its row, and the feed must carry it through a switch. A delete and a new write would still move the document. |

## What is still open

A slice 0 that ends an old export and one that begins a new export are the same request to the same state. So the first gets only a warning, and after it the slices of any paused export get the new rule.
Only the last two cures above would reach that. `testing/reproducers/upgrades/export_that_ends_with_slice_0_meets_two_rules.py` is expected to fail.

To refuse that first slice 0 would not close the bug, though it would fail the first export of every older index. Once one export has begun again, the slices of a second, paused one are the same requests as its own.
And a worker that only repeats slice 0 would get the new rule. A whole cure needs something that names an export, and a point in time is that.
