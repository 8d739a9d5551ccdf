# A paused handshake was taken for a slow network

Seed 6000003751 was the one failure among the second 2,000 of [the new range](../testing/replaced-machines.md), on `1bb31eb4`: "no recovery within 30s". No release has this bug.

a0 was frozen for 42 s while it recovered, in the middle of a handshake with c1. When it woke, it read an introduction that was 25 s old, from before c1 had met the two restarted members.
A caller that has no majority of tokens in common with its peer looks at its seeds again, and waits for twice as long as the handshake took. That was 84 s, in which the lane's calls neither left nor failed.

The first suspects were the lock on the file of tenures and the tickets, since the member logged nothing at all.

A handshake that has outlasted its own timeouts now counts as having taken no time. With only that change, a0 takes part 113 ms after it wakes.

The test is `a_member_that_was_frozen_in_a_handshake_does_not_wait_as_long_again`.
