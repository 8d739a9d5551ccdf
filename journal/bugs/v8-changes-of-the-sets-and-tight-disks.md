# Changes of the sets waited for one disk for ever, or took no heed of any

These came from reading the code after [R12](v8-r12-the-conversion-overran-the-reserve.md) and [R14](v8-r14-one-short-disk-stopped-a-repartitioning-in-silence.md), and from an independent review. The simulation showed each.

| How it showed | The cause | The fix | The test |
| --- | --- | --- | --- |
| A repartitioning never ended. | It waited for any node that was short of space, though only its end frees the old partitions. | After the time that a dead node is given, it goes on while the other two zones serve and have room. | `one_short_disk_holds_up_a_change_of_the_sets_no_longer_than_a_dead_node_is_waited_for` |
| A regrouping had clients' writes refused for want of space. | Only a conversion was paced by the disks' room. | It has the same pace, an obstacle in the status, and the same limit on waiting. | `a_regrouping_stops_short_of_the_reserve` |
| So did the move of a hot term. | The same. | It has the same pace. | `the_move_of_a_hot_term_stops_short_of_the_reserve` |
| One bulk of deletes filled the disks of an index whose feed keeps old documents. | The dry run for tight disks left out the change log. | It counts one for every index. | `deletes_of_large_documents_that_are_followed_leave_room_too` |

Moving the new partitions to another node of the zone would spare the disk, but most small clusters have none.

## What it costs

A zone whose disks stay short may now fill, and is then out of action until the old sets are deleted. Hot terms are not moved while any disk is within a quarter of its reserve.
A replica does not know which indexes a job follows. So on a tight disk a bulk is taken for up to a third larger than it is, and is refused that much sooner.

## What was no bug

A node says that it is short of memory only from cluster version 8, since version 7 has no place for that in its message. The changelog's step for that upgrade refers to the sizing rules, and not to this flag.
