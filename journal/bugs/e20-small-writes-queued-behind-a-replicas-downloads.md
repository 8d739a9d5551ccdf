# E20: Small writes queued behind what their node's replicas fetched

## How it showed

With seed 4301 of the check of promises, nine small writes got a 503 with no node down. All went through a gateway whose node was being given replicas, over slow links, while another took a bulk of 10 MB.

## The cause

A replica fetches slices, logs and copies from its peers. That shared a connection with the small slices of the gateway on the same node, whose answers then waited behind megabytes.
The simulation shows this. That it was the cause in that run was read from the logs, and not proven.

## The fix

Those fetches have a connection of their own, `Rpc::download`.

## The test

`a_small_write_does_not_queue_behind_what_its_node_fetches_on_a_slow_link` in `testing/sim/tests/fairness.rs`. Without the fix, the write took 2.3 s after a bulk, and 0.6 s alone.

## What it cost

One more connection from a node to each peer that it has fetched from. No message has changed.

## Attacked

Nothing was found. `a_call_for_one_node_never_reaches_another_…` in `crates/platform/tests/rpc.rs` now tries all four kinds of connection.
In a cluster of de33e19 with TLS, two nodes were upgraded, one with an empty disk, and the third restarted as it was. Each had missed 20,000 writes, and caught up.

## Behind a repartitioning's parcels

With seed 4321, one bulk got a 503 while a node was lost and the partitions were changing, just after a bulk of 10 MB. No data was lost, and no answer was wrong.

The new partitions still fetched their parcels on the connection of the small slices. They now use `Rpc::download` too (`Hedge::LateDownload`), where they share it with the other fetches. No message has changed.

The test is `a_small_write_does_not_queue_behind_its_nodes_parcels_on_a_slow_link`. A write takes 0.6 s alone. The story failed without the fix, at 2.6 s; with it, only the write that meets the switch takes twice as long.
That this was the cause in that run was again read from the logs, and not proven. The seed has not been run with the fix.

Feeds, and what a regrouping or a backup reads, still shared the connection of the small slices, and [held up writes in the same way](e34-small-writes-queued-behind-feeds.md).
