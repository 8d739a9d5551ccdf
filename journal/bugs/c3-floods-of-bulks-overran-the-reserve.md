# C3: floods of bulks overran the reserve

## How it showed

It was a known limit that bulks of more than a few hundredths of a disk could overrun its reserve. In the simulation, eight bulks at once, each a twentieth of the free room, filled all three disks.
Once that has happened, no index can be deleted. To keep six times a slice's size, and not four, cured that for text that is indexed once. Four ways were left:

- a mapping that indexes each value many times;
- one bulk of tiny patches of large documents;
- small disks on nodes that have only groups;
- one small disk while a peer is down, which leaves one replica of three when it fills.

## The cause

What is sealed must be applied, and a slice was let in by its size, and by the disk of the partition alone. With 40 fields, 12 KB of text made 406 KB of feeds, and 1 MB of segments from those.

## The fix

**A rehearsal** (`replica/partition/footprint.rs`). With less than about 1 GB of room for writes, a partition applies each slice to a scratch editor before it stages it, and keeps room for what that made.
It keeps half as much again, since any two replicas can have a slice sealed, and so each gets some that it has turned away. The room is kept until half a second after the epoch, when the disks show it.

**The groups' room** (`coordinator/server/headroom.rs`). Each node tells the members how much room it has for writes. They answer with the least that a majority of any group has, not counting replicas
that are behind the horizon. So one disk may still fill while both its peers serve, and not otherwise. Each partition keeps to its share of that.

**A 429.** A request that no majority has room for used to run into its timeout, and get a 503. It now gets `cluster_block_exception` after about 2 s. It leaves a shared batch first, and its key is looked up, so a retry still gets its first result.

To make the room a part of an epoch's budget was not chosen. That would fail single items, where the contract has a 429 apply to a whole request.

## The tests

In `sim/tests/full_disks.rs`. Each of these failed first, all but the last with full disks:

- `large_bulks_leave_room_to_search_and_delete_the_index`, for the first cure
- `bulks_for_many_fields_leave_room_to_search_and_delete_the_index`, and `smaller_bulks_for_many_fields_through_all_gateways_leave_room_too`
- `tiny_patches_of_large_documents_leave_room_to_search_and_delete_the_index`
- `bulks_leave_room_on_small_nodes_that_have_only_groups`
- `one_small_disk_is_not_filled_while_a_peer_is_down`
- `a_bulk_that_would_not_fit_is_told_so_unless_it_was_applied_before`

## What it cost

On a tight disk a partition does each write's work twice, and first asks the members for the mapping. A slice of words that all differ is refused if it is over about a tenth of the room for writes, where that was a sixth.
Every node makes one more call to each member every 2 s, and every 50 ms where disks are tight. Both requests are new, so the fix holds from cluster version 7 on.

A rehearsal goes by the documents as they are, so it misses a patch of one that is itself still staged. The groups' room assumes that feeds spread evenly over them. The margin and the rest of the reserve have to do for both.

## Attacked

**Found: one short node and one that was down brought a 429 for full disks.** The manual has that come once *two* nodes of a set are short, and the simulation's check of this had been loosened to pass.
What is missing then is a node, so the answer is a 503, as it was before. The members now also say whether the groups might have more room with every node in action, and a gateway gives the 429 only if
it takes no absent node to explain the refusal. The check is as it was. `a_bulk_that_lacks_room_only_because_a_peer_is_down_is_not_told_that_the_disks_are_full` failed first. It cost one field in a reply of version 7.

Nothing was found with `patches_of_documents_that_are_still_staged_leave_room_too` or `a_disk_with_a_few_hundred_megabytes_refuses_no_ordinary_write`, which passed at once.
By reading only: a batch is refused only while no proposal of it can be sealed, and a gateway of version 6 takes the new refusals as it does any other, and asks again.
