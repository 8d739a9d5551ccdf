# E6: A large bulk holds up other writes (partly open)

## How it showed

- With seed 4152 of the check of promises, three small writes failed at a gateway that was staging a bulk of 10 MB over slow links.
- A bulk of tens of megabytes stalls all writes while it is applied: `tools/reproducers/huge_bulk_holds_up_other_writes.py`, which is expected to fail. With three nodes on four cores of a very busy machine,
  one of 39 MB in 700,000 documents kept a write waiting for 5.7 s.

## The cause

A gateway sent all slices for a node over one connection, so small ones queued behind large ones. While replicas move, a batch is staged anew at each hand-over, and those copies queued too.

The stall is in the design. All items of a bulk share an epoch, epochs are applied in order, and each replica applies on one thread.

## The fix

Large slices have a connection of their own. And a write now waits for only one large bulk, [not for six epochs of them](d8-costly-bulks-stop-other-writes.md).

**The wait for that one is not fixed.** The contract allows 100 MB in one epoch, so the bulk can be neither refused nor cut up. The cure would be to analyse it while it is staged, and leave only the numbering of its versions
for its epoch. Groups would have to build their part beforehand too. That was not tried.

## The test

`a_small_write_does_not_queue_behind_a_bulk_on_a_slow_link` in `crates/sim/tests/fairness.rs`. Before, the write took 1.7 s beside the bulk and 0.66 s alone.

## What it cost

One more connection from a gateway to each node that it sends a large slice to.
