# E28: a replica that heard no peer repeated its mistake

## How it showed

It was read from the code. [A replica that hears no peer](e2-a-replica-served-what-it-alone-had-derived.md) derives an epoch twice, so one passing fault should never reach a client. In tests on the simulated
machine, one did so in two ways, and a price of 4200 was fetched as 6200:

- The fault hit the record before that was logged. Both derivations then had the same wrong input.
- The replica went on alone for over 1,024 epochs. It then flushes what is unconfirmed, and took that for checked, even if a second derivation had already differed.

## The cause

The second look trusted the log, and was made only when somebody read.

## The fix

A slice gets a checksum as it is staged. An epoch whose record has another slice is served only if a peer confirms it. An unconfirmed epoch is derived again before it may be flushed. If it differs, the replica
stops as it does before any epoch that it cannot apply, and is copied once it hears a peer (`replica/partition/second_look.rs`).

## What is left breaks no promise

That is a machine that makes the same mistake twice, or a record that is spoilt where it has no staged slice to be compared with, while both of its peers are out of reach.
All that such a replica can see is what a sound one would see in a history with that other write. The sound one has to answer: "the third replica answers if it holds that epoch", and so does a zone that is cut off.
So to refuse would break a promise that was made. None was made for this case. At `de33e19` the guarantees assumed that no node is Byzantine, and said that a replica which has derived a wrong document "may answer with it
until it hears a peer's digest".

## The test

`a_replica_that_hears_no_peer_does_not_serve_what_was_spoilt_before_it_was_logged` and `a_replica_that_hears_no_peer_for_long_flushes_only_what_it_derives_twice`, in `replica/partition/tests.rs`. Both failed first.
They give the replica the wrong bytes directly.

## What it cost

Two more hashes of each slice at each replica. One that is over 1,024 epochs ahead of all that its peers have confirmed applies each epoch twice. No format or message changes.

## Attacked

Two more ways led to a wrong answer after one passing fault. Each has a test in `replica/partition/tests.rs`, which failed first.

- **An epoch that a peer had forgotten passed for confirmed.** A peer forgets its digests when it restarts, and after 8,192 epochs. Such an epoch was served and flushed, though only one replica
  had derived it, once. It now gets the second look too (`what_its_peers_have_forgotten_a_replica_serves_and_flushes_only_if_it_derives_it_twice`).
- **An epoch was flushed unchecked if its record had not reached the log yet.** The flush now waits for that (`an_unconfirmed_epoch_stays_out_of_the_checkpoint_while_its_record_is_not_in_the_log`).

That costs time, which was not measured: a replica derives twice all that it applies from before its peers' last starts, or from over 8,192 epochs ago. So it catches up more slowly there.

To look for false alarms, the simulation was built so that every replica took a second look at every epoch. In 40 seeds, and in the stories and some of the seeds of repartitioning, no second derivation
out of over 400,000 came out otherwise. While only one zone is down the other two confirm each other, so by reading nothing is held back or derived twice.
