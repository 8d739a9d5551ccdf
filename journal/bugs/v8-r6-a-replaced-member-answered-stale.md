# R6: A member that was replaced while it was only cut off gave old answers as fresh

[Tenures](../repair/one-process-for-a-seat.md) have since replaced the fix below, and cure what it left.

An independent test of recovery cut c1 off, and gave its DNS name to a new c1. The cut then moved, so that the old c1 reached b1, and the new one a1. The latter two acknowledged writes, and the former two answered without them.

## The cause

A gateway knew a member only by its seat, name and address, and both machines had all three. So there were two majorities with no process in common.

Raft had the same mistake. A ticket is told to whoever is at the peer's address, so a b1 that still found the old machine there elected a second leader with it.

## The fix

- From cluster version 9, each watermark names its member's own incarnation, and the latest that it knows of its peers. A gateway counts no answer that another shows to be superseded.
- A member with a new directory gives no watermark until both peers have applied its registration (`coordinator/server/succession.rs`). So whichever of them the old machine meets can tell.
- A member whose seat is vacant hears nothing of a replacement, so it is not counted together with one that knows of the vacancy. The first fix lacked this, and
  `a_replaced_member_makes_no_read_fresh_with_one_whose_seat_was_vacant` still got an old answer.
- At any version, a member refuses Raft's messages from a process once another has followed it across a fence (`consensus/links.rs`).

Having the old node stop itself once it hears of its successor would have left the reads before that, and those of other gateways that reach it.

The tests are `a_member_that_was_replaced_while_it_was_cut_off_makes_no_read_fresh` and `a_member_that_was_replaced_while_it_was_cut_off_elects_no_second_leader`.

It costs three numbers in each watermark. If a second member dies in the moment after a replacement has registered, reads wait until its seat is vacant.
And a member that has yet to get its vote back no longer keeps fresh reads going when another fails.

## What is left

A member that is cut off just as the successor registers has not heard of it, and one that restarts forgets which tickets it has retired. `docs/guarantees.md` keeps the assumption for those two cases.

## Attacked

An independent test of this fix found that it can shut out a living member: `testing/reproducers/consensus/late_messages_shut_out_a_living_member.py`. A follower restarts twice beside a stalled link.
Its own fence arrives late, and then an envelope of the short-lived process, which passes for its successor. That is open. The fix stays, since a second leader is worse.
One cure that has not been tried is to tell the sender of a retired ticket so, and have it recover again. That needs a change of the model first.

The same test found an older bug, which is open too: `old_machine_evicts_a_replacement_of_its_dns_name.py`. The roster knows a replaced machine only by its address, which both have.
