# E2: a replica served what it alone had derived

## How it showed

It was a known limit. In a test, a replica that had made a price of 6200 out of a record that said 4200 answered a fetch with it, since no peer's digest had arrived yet.

## The cause

Feeds and results waited for a peer to derive the same. Reads did not, because they must go on when both peers are down.

## The fix

A read waits until its epoch is confirmed or disputed. The watermark has passed that epoch, so a peer has the digest, and it has usually arrived long before.
If no peer is heard for 250 ms, the replica derives the unconfirmed epochs a second time, from its log and from its store as it was before each. It answers only
if the documents come out the same (`replica/partition/second_look.rs`).

[E28](e28-a-replica-alone-repeated-its-mistake.md) has two more ways to a wrong answer, and what is left after those.

## The test

`a_document_is_served_only_once_a_peer_has_derived_the_same` and `a_replica_that_hears_no_peer_serves_what_it_derives_twice`, in `replica/partition/tests.rs`. Both failed first.
They give the replica the wrong result directly; no real process was made to derive one.

## What it cost

One more hash of each epoch's documents. A read at a replica that has only just caught up waits for a round trip. If both peers are lost before their last digests have arrived,
reads wait 250 ms once, and then for those epochs to be derived again. No format or message changes.

## Attacked

On three real nodes under writes and searches, one client fetched a document all the time while a peer was frozen and thawed three times, killed, restarted and wiped. No fetch failed. With a debug build on a busy
machine the slowest took 77 ms without a fault, 94 ms with a frozen peer, and 108 ms once while a peer caught up ([not so with a release build](e31-a-fetch-while-a-peer-catches-up.md)). With both peers frozen under writes, eight times over, stale reads took as long as before the fix.
Moves were not tried, nor a cut between a partition's replicas alone.
