# Late messages made a member of the coordinator shut out a living peer

An independent test of [R6's fix](v8-r6-a-replaced-member-answered-stale.md) restarted a follower twice beside a stalled link. Health was green afterwards, but when the leader died the other two elected nobody.

## The cause

A member took whichever ticket came after a fence for that of a successor, and retired the one before. Tickets have no order, so a dead process passed for the successor of the living one.

## The fix

No ticket is retired any more. Processes have [tenures](../repair/one-process-for-a-seat.md), whose numbers put them in order.

The tests are `late_messages_of_a_dead_process_do_not_shut_out_the_living_one`, the model's `with_stopped_clocks_a_dead_process_ousts_a_living_one`, and `late_messages_shut_out_a_living_member.py`.
