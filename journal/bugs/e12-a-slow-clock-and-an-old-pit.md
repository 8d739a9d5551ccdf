# E12: A slow clock stopped a node, and a pit ended though it was renewed

## The clock

**How it showed.** With `--secrets`, a node whose clock was before its certificate's start exited with `certificate not valid yet`, though clocks need not agree.

**The cause.** Certificates began a day before they were made, and nodes checked that by their own clocks, for themselves and for each peer.

**The fix.** A node checks a certificate that is yet to begin as of its beginning (`platform/tls/early.rs`), so those of earlier builds work too. One that has run out is refused as before.
New ones begin in 1970, for the sake of clients.

**The test.** `nodes_start_and_meet_with_certificates_from_the_future`, which failed first.

**What it cost.** An authority cannot issue a node's certificate that is to count only from later on. A clock that is beyond a certificate's ten years still stops its node.

## The pit

**How it showed.** By reading: the coordinator ended every pin after 2^30 epochs, which is at least 37 days, though each use renews it.

**The cause.** Stores once kept only the low 32 bits of a delete's epoch. They have long kept all of it, also in `de33e19`, and the rule stayed behind.

**The fix.** From cluster version 7 there is no such rule.

**The tests.** `no_number_of_epochs_ends_a_pin_from_version_7_on`, and `a_delete_is_later_than_a_pin_however_many_epochs_lie_between` for the store. No store was run through so many epochs.

**What it cost.** A rule of the coordinator differs between versions 6 and 7.

## Attacked

A real node was shown certificates by a TLS client. It took one from the future. It refused an expired one, a foreign one from the future, and chains of which one link had expired and one was to come.

**Found: one handshake, with no secret at all, kept a node busy for over 40 s.** The chain was checked again at each beginning that it held. One of 159 forged certificates had 150 beginnings,
and a knot that takes 50 ms to search. A chain is now checked at most three times, so one in which three certificates are yet to begin, each after the last, is refused.
The test is `a_chain_of_many_beginnings_is_not_checked_at_each`. That handshake then took 0.3 s, and the worst that was tried 0.8 s, which [E30](e30-a-forged-chain-kept-a-thread-busy.md) has cured.

`no_number_of_epochs_ends_a_pin_from_version_7_on` was run without its fix, and failed. By reading, no store, replica or search narrows an epoch to 32 bits.

## Was a promise weakened?

A reader who compared the documents with those of `de33e19` asked whether the check of a certificate's start had been promised. It had not.

- Those documents said that a node checks its own certificate, that TLS verifies a caller's, and that certificates last ten years. The authority, the name, the signature and the end are all still checked. Nothing was said of a start.
- They offer one way to make a certificate, `epochal secrets`, which at `de33e19` always began it a day before it was made. So each one that was refused as too early was a good one, refused by a wrong clock.
- To make one that begins later takes `authority.key`, and "whoever has it can make a node" at once. So nobody gets in who could not before.

They did promise that nothing changes when clocks jump or disagree. A node cannot tell a later start from its own slow clock, so that promise rules the check out.
