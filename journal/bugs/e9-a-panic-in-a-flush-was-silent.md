# E9: a panic in a flush or a merge ended the keeper in silence

## How it showed

It was found by reading.

## The cause

The panic went up through the keeper and ended its task. The replica stayed open, and nothing reopened it or marked its node.

## The fix

Any panic of a keeper is now an error of the node, like a failing disk. The replica is closed, the node is `failed` with the panic's message, and it begins a new incarnation.

## The test

`a_panic_in_a_flush_is_told_of_and_the_replica_comes_back` in `sim`, with a fail point in the flush.

## What it cost

The node's other replicas restart with it, as often as the panic comes back.
