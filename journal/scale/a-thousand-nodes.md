# A thousand nodes: what grew with the cluster

> **In short.** In a large cluster, document nodes relay the groups' feeds and reports, and epochs are longer, so that the calls do not grow with
> partitions times groups.
>
> **Since then.** The pause between epochs [has another rule](fewer-packets.md#what-was-changed), and digests
> [are compared at every epoch](../repair/mending.md#agreement). [A second try](many-small-nodes.md) had the present search.

**The problem.** Nothing above 90 nodes had been run. At 1,000 the cluster did start, in 16 s, but idle it took 3.2
cores, a gateway 34 MB and a member of the coordinator 158 MB. With 24 document nodes and 240 term nodes a zone, an epoch
was 17,280 feeds and 2,376 reports, and each report had its member go through all 264 replica sets. At the 40 epochs a
second of a busy cluster that is 790,000 calls a second. (That was counted, not run.)
On 15 machines, `2cfd397` then met the limits at 5,000 searches a second (p99 39 ms, 56 cores), and missed them at 6,500 (52 ms) and 9,000 (73).
At 3,500 it kept them through frozen nodes and a lost machine, but edits took 274 ms while a zone was cut off. [many-small-nodes.md](many-small-nodes.md) goes on from there.

## What was done

**Relays** (`replica/group/relay.rs`). Groups are dealt out to the partitions. A partition's node gathers the feeds of all its
groups in one call to each partition, and passes their reports on in bundles. With P partitions and T groups, a zone's
epoch is P x P + 2 T calls and the bundles, not (P + 3) x T. A group fails over between relays as between any replicas,
and goes to the partitions itself for what a relay has dropped, so relays add no state that matters. The price is a hop,
and feeds that cross the network twice. Nodes that hold documents too, and clusters with few groups, do without.

Reasoned about and not built: *reporting to the zone's own member only*, which saves two calls of three but none of the
feeds; and *a role of its own for relays*, which is one more thing to place and to fail over from.

**Eight document nodes a zone, not 24,** with three threads each. Only a relay's calls grow with their square, but a page
of 24 hits is fetched from 15 of 24 nodes and 7.7 of 8, and ten edits are staged on 8.3 or 5.9.

**Longer epochs, and fewer at once.** The pause between epochs is 250 µs for each node, up to 50 ms. It was first 50 µs:
120 nodes then made 134 epochs a second and took 13.9 cores for 1,000 searches a second, and now make 32 and take 5.7.
An edit's median went from 21 to 29 ms. From 250 nodes on, two epochs may be under way and not six. With 1,000 nodes on
one disk and 480 edits a second, in this order:

| Epochs under way | 1 | 6 | 2 | 1 | 6 |
| --- | --: | --: | --: | --: | --: |
| Edit p50, ms | 144 | 186 | 169 | 148 | 235 |
| Edit p99, ms | 367 | 1,124 | 270 | 284 | 1,062 |

**The quorum tracker** remembers the set that last held the watermark back, and looks at the others only once that has moved.
**Digests** are asked for from the last epoch compared, and not 1,024 at a time. **A cut-off gateway** asked every node
what it held, after a round of only 300 ms: 200,000 new connections, just when the cluster is slow. It now asks its own
zone's replicas, and those that it has called before.

**Memory.** A member kept two roster-sized buffers for each of 1,000 connections. Now a connection keeps a large buffer
only while large writes recur, and no roster is sent before it has a layout. Huge pages were 11 of a term node's 13 MB
of heap, so the launcher turns them off from 32 nodes on a machine (at first from 100).

## Measured on one machine

32 virtual cores, of which the nodes had 24, shared with other work, so trust the counts and not the latencies.
`epochal cluster up --nodes N`, 1 million listings; calls are `epochal_node_calls_served`. The columns for 12 and 1,000
are of "Keep fewer epochs under way in a large cluster", and that for 120 of the commit after it.

| | 12 nodes | 120 | 1,000 |
| --- | --: | --: | --: |
| Until all serve, s | under 1 | 1 | 3 |
| Idle: cores | 0.10 | 0.23 | 2.00 (see below) |
| Idle: resident MB, mean and most | 28, 32 | 15, 20 | 16, 29 |
| Idle: threads | 8 | 4 to 7 | 3 to 7 |
| Idle: calls a second to one member | 159 | 306 | 1,200 |
| 1,000 searches and 2,400 edits a second: epochs a second | 180 | 32 | 16 |
| The same: calls a second to the busiest member | 9,676 | 3,653 | 4,651 |
| The same: its cores | 0.79 | 0.13 | 0.19 |
| The same: cores in all | 6.3 | 5.7 | 16.2 |
| The same: search p99 and edit p99, ms | 18, 46 | 11, 219 | 30, 327 |

At 12 nodes a member also has the three other roles, whose calls and CPU are in its figures. On separate machines, a
member of the 1,000 took 0.3 cores at 12,000 searches a second.

Part of the 2.00 idle cores was a thread that looked at the node's memory ten times a second. Since it does so once a
second in a nearly empty node, 1,000 idle nodes took **1.4 cores** on a quiet machine of 8. There the three members still had 53
to 59 MB in the first minute, which is over the aim of 30; the others had 14 to 28.

**That was not seen again, and is not explained.** One cause was found: a single large write let a connection keep its buffer for
the next 64, and a member sends a roster on each of 1,000. Now it takes five in close succession. On two idle machines of 4 cores, the
members had 29, 19 and 18 MB before that (`07f9b1e`), and 19 each after (`fbeebcf`), when the mean node had 13 and the largest 25. On
a crowded one of 32 they had 23 to 32 before, and 26 to 30 after with a larger program.

At 1,000 nodes the referee's `run --rate 500 --seconds 32 --pin-seconds 30` had the verdict `ok` and no failed request,
with a term node frozen for 10 s and then a document node, which is a relay. The longest gaps were 31 ms for searches and
136 ms for edits. **Edits miss the limit of 250 ms there** (p99 254, and 327 at twice the rate), since an epoch is 744
syncs of one disk. While other work was saturating that disk, and with six epochs under way, a fifth of 720 edits a second
could not even be sent.

**A search's calls** are two for the watermark, shared with other searches, its steps, and one to each partition that has a
hit. None of these goes with the number of nodes as such: 8.1, 7.9 and 7.8 on 3, 6 and 12 nodes. But they are not constant. With
more groups, the pieces of a hot term are on different nodes: term nodes took 3.3 calls a search at 120 nodes and 4.8 at
1,000, and 9 with 40 million listings. Those three were counted while documents were being reissued, whose searches they include.

## A referee that seemed to hang

A run in which a machine was destroyed never gave its verdict, and had a pinned search of 6 s. Neither was the cluster's doing.
Both were reproduced with 17 of 255 addresses that drop connections without a word, as a lost machine's do.

- The pinned searches of a round are due together, and go to each gateway in turn. One that waits 6 s for a dead gateway is
  counted against all those behind it.
- The read-back gave each dead gateway 60 s to connect, after probing those with writes in doubt for 6 s each, one after another. It
  now gives them 6 s, and probes them together. A small run went from 87 s to 33, and the large one had the verdict `ok`.

## Wrong guesses, and what is left

- **That a free number for a new request stays free.** A relay's request and the sampling of writes were each given 330,
  on two branches. The later handler replaced the earlier, and no hot term was split until a run of 1,000 nodes showed
  none. Serving two types under one number now panics.
- **That a larger pace would cut the tail.** With 16 trips at once, split from the first, p99 at 6,000 searches a second
  was 137 ms against 138. With batches twice as large as well it was 114, but epochs were longer in that run too. Neither
  was kept.
- **One slow machine slows its whole zone.** One that lost a third of its CPU to its host took the median search from 8
  to 13 ms on a nearly idle cluster, as far as two different clusters can be compared. Replicas are chosen by zone and
  by silence, and not by how fast they have been.
- A gateway that is asked for the status, or for `/metrics`, still calls every node.
- Loading is held to about 30,000 listings a second for each partition, at which one thread applies them.
