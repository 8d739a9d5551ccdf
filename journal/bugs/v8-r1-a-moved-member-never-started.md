# R1: A member that moved beside a vacant seat never started

**Who found it.** An independent test of recovery.

**How it showed.** The machines were stopped over 30 s apart, and one member came back at another address. No leader was ever elected: `testing/reproducers/consensus/moved_member_beside_a_vacant_seat_never_starts.py`.

**The cause.** A member that is new at its address waits until its two peers have recorded the move. One of those had no vote, and could get it back only with the help of the member that waited.

**The fix.** A member with its own disk waits only if both peers vote, by its own log and by theirs. Looking at its own log alone would not do, since the entry that gives the vote back may be on no other disk. The model of vacant seats still has no moves.

**The test.** `members_that_move_beside_a_vacant_seat_meet_at_their_new_addresses`.

**What it cost.** Beside a vacant seat, the other survivor has to be restarted with the new seeds too.
