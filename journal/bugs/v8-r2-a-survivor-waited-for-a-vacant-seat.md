# R2: A survivor waited for a vacant seat for ever

**Who found it.** An independent test of recovery.

**How it showed.** After a power cut, the member whose seat was vacant came up for a few seconds between the starts of the other two. Every request then got a 503: `testing/reproducers/consensus/survivor_waits_for_a_vacant_seat_for_ever.py`.

**The cause.** The first survivor took the second for the silent peer, and began an attempt without it. That attempt waited for the vacant seat without a limit, so no other was ever begun.

**The fix.** There is an attempt for each peer, and neither waits for the other. One that has taken long checks again that its peer is silent, since a peer that answers must be heard.

**The test.** `the_survivors_go_on_however_long_the_vacant_seat_was_up_between_their_starts`.

**What it cost.** A slow recovery takes one more round.
