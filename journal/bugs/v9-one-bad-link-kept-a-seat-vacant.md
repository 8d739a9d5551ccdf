# One bad link kept a seat vacant

An independent test of [tenures](../repair/one-process-for-a-seat.md) cut c1 off until its seat was vacant, restarted a1, and healed only the link between those two. c1 never got its vote back.

## The cause

A member took a peer's word for its own tenure only in a fence, and a1 had sent c1 none. Only b1 could have told it.

## The fix

The rules of whose word counts are gone. [Of two lists of tenures the later wins](../repair/one-process-for-a-seat.md#one-rule-in-place-of-six), whoever tells it. That page has the costs, and a milder fix that the model refused.

The tests are `one_link_to_a_peer_that_has_restarted_gives_a_vacant_seat_its_vote_back`, the model's `a_member_that_has_missed_the_claim_of_the_one_peer_in_reach_stays_out`, and `one_bad_link_keeps_a_seat_vacant.py`.
