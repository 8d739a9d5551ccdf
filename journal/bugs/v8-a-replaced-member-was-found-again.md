# A replaced member that still ran made a second majority with one that had not heard of its successor

The author of [R6's fix](v8-r6-a-replaced-member-answered-stale.md) listed two cases that it left, and the simulation has now shown them. A member that restarted found the old machine under the address, and elected it as a second leader.
One that was cut off just as the successor registered gave old answers as fresh with it.

## The cause

Retired tickets were kept in memory only, and the successor's incarnation reached a peer only through the log.

## The fix

A process claims [a tenure](../repair/one-process-for-a-seat.md) from both peers before it takes part. They save it, and tell each other. That entry has the costs, and the attempts that failed.

A member also gives no watermark below what was sealed before its tenure began. Its registration is no longer enough, since the old machine may have answered after that.

The tests are `a_member_that_restarts_and_finds_the_replaced_machine_makes_no_majority_with_it` and `a_member_that_is_cut_off_just_as_a_successor_registers_makes_no_read_fresh_with_the_replaced_one`.
