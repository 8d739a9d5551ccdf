# Seeing a cluster

> **In short.** Only gateways serve metrics. They ask the coordinator and the other nodes when somebody looks, so a frozen node is seen like any other.

**The problem.** Operators need to know why the watermark stands, and the node that is at fault is the one that cannot
tell them. Most nodes of a large cluster have no gateway, and so no HTTP. The simulator runs many nodes in one process,
so a process-wide registry of counters would mix them up, and the main job has no CPU to spare.

## Where the numbers come from

These were reasoned about, and only the last was built.

- **A metrics port on every node,** as is usual. It is one more port to configure and to secure. A frozen node merely
  vanishes from the graphs, and no node alone knows which set the watermark waits for.
- **A gateway asks each node how far it has got.** `/_epochal/status` did this, and gave a frozen node epoch 0. It would
  also call a node healthy that the gateway can reach and the coordinator cannot.
- **Progress from the reports that the coordinator has, and the rest by asking** (chosen). They are what the watermark is made of,
  so it is right by construction about who holds that back, and it remembers where a silent replica stopped. Sizes and
  queues are worked out from what the stores and the gateway already keep.

So nothing below `http` counts anything for this, and the simulator has nothing to share. The one new task looks at the
watermark four times a second on each member, by the host's clock. The price is that every gateway's `/metrics` repeats the
cluster's series, and asks every node; `/metrics/gateway` is for those that need not. A scrape of three nodes was 22 KB and
took 3 ms. It has not been timed on a large cluster.

Requests are counted in `http`, with the `prometheus` crate, in a registry that belongs to the server. Choosing the
endpoint, the gauge and the histogram take 635 instructions a request (`observe/traffic.rs` alone in a loop, under callgrind),
and two readings of the clock. A search has a budget of about 500 µs.

## Lag in epochs is the wrong alarm

Sealing stops six epochs ahead of the watermark, so that lag is 6 after a second of a stall and 6 after an hour. The alarm is
the watermark's *age*, which also covers a coordinator without a leader, where the lag may be 0. Empty epochs keep the age
under about a second on an idle cluster.

Readiness asks only whether the gateway reaches a majority. If a stall made gateways unready, a load balancer would take them
all out at once, and with them the searches that still work.

## The console

Three static files and no build step, so that `cargo build` stays the only one. It polls the status that scripts use. Its
test drives Chromium against `epochal demo`, and freezes one node, a majority, and the page's own gateway.

Two wrong guesses about the demo, both shown up by that test:

- It sent its edits to each gateway in turn. With one node frozen it spent most of its time waiting for that one, and
  in 30 s the frozen node had not fallen 80 epochs behind: the demo made a healthy cluster look stalled. Each gateway now has
  its own writer, and that takes about ten seconds.
- It had one group, and terms are never split within one. It now has three. Even then none was split, as two requests had been
  given the same number. The test of hot terms would have caught that at once, and a node now refuses such a pair.
