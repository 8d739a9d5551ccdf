# Many small nodes: why 1,000 of them still miss the peak

> **In short.** Gateways that are too idle to batch anything share a relay. Even so, 1,000 small nodes carry a seventh of what 15 large ones do on the
> same cores, so run one node to a machine.
>
> **Since then.** The collapse under [What is left](#what-is-left) has a likely cause. Each gateway let 64 requests in however slow they were, and 262 times that is seconds
> of work. Now more than 16 gateways share 1,024, down to 8 each. [600 nodes then shed an overload](../../results/cluster-sizes.md#600-nodes-in-an-overload), but **1,000 have not been run again.**

**The problem.** 1,000 nodes on 120 cores carried about 6,000 searches a second with `2cfd397`, where 15 nodes carry 25,000. The aim was the
peak, and at least 15,000. **Both were missed: the limits were met at 3,500,** on machines that were slower and less even than the earlier ones.
Several costs that grow with the nodes were removed. The largest was not, and it is the nodes themselves.
[results/cluster-sizes.md](../../results/cluster-sizes.md#40-million-listings-1000-nodes) has the layout and the commands.

## The first set of machines

The build was `1433a08`, with 5 partitions and the seed 1701. The load took about 370 s. The hosts took 7 to 20 cores away. Runs lasted 14 to 30 s.

| Run | Search p50, p99, ms | Edit p99, ms | Busy cores |
| --- | --- | --: | --: |
| 36,000 edits a second, among the merges after the load | | 480 | 66 |
| 6,000 searches with their edits, from cold | 360, 4,100 | 7,800 | 73 |
| 6,000 without edits | 30, 96 | | 47 |
| The same with a first version of the gateways' relays, just after a restart | 38, 160 | | 50 |
| 8,000 without edits, likewise | 39, 230 | | 55 |
| The same through only 15 gateways, which is **another layout** | 37, 150 | | 48 |
| No requests, but documents being reissued | | | 15 |

The second run collapsed: no edit was acknowledged for 16 s. Its **verdict was `broken`**, for 14 bulks of unknown outcome of which the read-back
found only some items. One of them was looked up afterwards, and all its ten items were there, in the one epoch 2711. So it seems that this
epoch became visible during the read-back, which takes many requests and waits only for reads to work again. The other 13 were not looked up.
[The referee has since been mended](../bugs/e1-the-referee-read-a-bulk-at-two-epochs.md).

## What grew with the nodes, and what was done

**Every store and every log was scrubbed at 16 MiB a second.** On a machine with 67 nodes that is about a gigabyte a second through the processor's cache,
and its hash was the largest function in the profile outside the kernel. From 32 nodes on, a machine's nodes share one node's pace (`4394748`).

**262 gateways share nothing.** Each has too few requests for a wave or a batch, so each page took a call to every partition, each search its own round
of the watermark, and each bulk four calls a partition. When a round took 300 ms, every gateway also asked 245 nodes what they held. Now a document node on the same
machine does all that for its 17 gateways together (`4c6341d`). At 5,000 searches a second, in one process that could be switched while it ran:

| In this order | Search p50, p99, ms | Busy cores |
| --- | --- | --: |
| With relays | 22, 53 | 59 |
| Their waves at most 2 ms apart, not 5 | 24, 58 | 60 |
| No waves | 27, 98 | 61 |
| Relays only for writes | 29, 110 | 64 |
| No relays | 28, 140 | 67 |
| With relays again, while the hosts took 13 cores and not 6 | 36, 130 | 60 |
| Waves 8 ms apart, and a pause of up to 110 ms allowed between epochs | 32, 110 | 61 |

The last rows show that **the latencies here prove nothing.** The 7 cores do hold up.

The first version let any document node of the zone learn the watermark for a gateway. The simulation refused that: a gateway that was cut off from
the members gave fresh answers. They were right, but the API says that such a gateway marks or refuses them. The check stayed as it was, and only a relay on the
gateway's own machine speaks for the members. No two nodes share a machine in the simulation, so that part is tested with real processes only.

**A search took 5.2 steps,** by the profiles of 3,249. Words were split for their searches by comparison with a mean group, which here is a 240th of a zone. The commonest
had 18 pieces, and a search that had found four candidates asked them all. Many groups now weigh as 16 do (`d9b0848`). And a gateway that knew neither of two words
measured both, though such words are mostly rare. It now tries one first (`b818985`). On the second set a search took **3.5 steps**, with another
seed and other changes to the search, so the shares of the two are not known.

**Impatience fed on itself.** After 10 ms a replica was pinged and asked last, and after 20 its request went to another zone, mostly over a new connection.
On busy machines about a tenth of the cluster's calls were such pings. At 7,000 searches a second:

| | Pings and steps a second on one machine | Search p50, p99, ms | Busy cores |
| --- | --- | --- | --: |
| As it was | 1,070, 1,953 | 42, 130 | 78 |
| A relay's slices 25 ms apart, not 6, and twice the patience with it | 502, 1,696 | 32, 83 | 72 |
| And three times the patience with all | 99, 1,648 | 30, 72 | 71 |

A long patience would cost a calm cluster its quick turn from a frozen node. So it follows the round trips, from 20 to 50 ms, and slices leave 20 ms apart (`16f661c`).

## The other runs on the second set

This set had 10 partitions. Runs before `16f661c` had all the changes above but the last. Each had 2.4 edits for a search unless it says otherwise.

| Searches a second | Search p50, p99, ms | Edit p99, ms | Busy cores | |
| --: | --- | --: | --: | --- |
| 3,000 | 19, 64 | 153 | | Just after the load |
| 7,000 | 32, 92; then 52, 170 | 232; 810 | 81 | |
| 4,000 | 24, 60 | 180 | 59 | |
| 7,000 without edits | 21, 50 | | 48 | |
| 16,800 edits alone, twice | | 210, 200 | 46, 48 | |
| 5,000, patient | 32, 89 | 250 | 62 | Just after a restart |
| 10,000, patient | 52, 240 | 620 | 78 | None failed |
| 15,000 without edits, patient | 50, 170 | | 67 | None failed |
| 4,500 and 3,000, `16f661c` | 27, 120; 22, 89 | 250; 210 | 60; 51 | One machine lost 3 of its 8 cores to its host |

Without that machine's zone, the last run's p99 was 53. It was the one destroyed as a fault, and the runs in results/cluster-sizes.md came after it had been replaced.

## A lost machine

Three times of three, edits took 650 to 850 ms for about 4 s, some time after a machine was lost. Searches did not notice, and no thread waited long for the disk.
A test in the simulation then had writes of over 450 ms in 4 seeds of 12, through this chain:

1. Whoever waits for an epoch to be confirmed pings the members, and a member that is being pinged counts as silent. Document nodes now do that waiting for their gateways.
2. With one member lost, a relay then believed that it had no majority, and refused its groups' reports.
3. Such a group turned to the next zone's relay, which was on the lost machine, and waited there for the next epoch.
4. Silence counts only once an epoch is known to be due, which the group learns when it repeats its report, after 500 ms. With its third replica lost, every write waited.

A relay now goes by whether the members take its bundles, and a group that waits in another zone pings that node. With the first change alone, a seed still had such a write.
The test at first also failed through a connection that a power cut during the founding had left half dead, and now waits that out. It then fails in 2 seeds
of 12 without the changes, and in none of 96 with them. **It has not been
run on machines since.** Nor is it explained why the loss of a whole zone, which should do the same, took only 190 ms.

## Reasoned about, and not built

| | Why not |
| --- | --- |
| Steps carried between machines by the relays, on few connections | A step is about three packets, and could be under one. But it would wake four more threads, and waking is the larger cost. |
| The whole search run at the relay | Using only 15 gateways bounds the gain, at an eighth of the CPU. |
| A report sent with the request for the next epoch | It saves one of a term node's ten wake-ups in an epoch, perhaps a core in all. |
| Fewer flushes in small groups | About 2 cores less of merging, and about as much more of searching memtables. |

## What is left

- **Cold processes.** A term node is woken about 200 times a second, each time after dozens of others have had the core, and spends 180 µs each time. Its profile is flat:
  switching tasks is a ninth, and no function of ours has 3%. An epoch takes it about 1.2 ms for some 200 rows. That is why cost grows so little with the rate:
  71 cores at 7,000 searches a second, and 78 at 10,000. Only fewer and larger nodes avoid it.
- **The limit is reached with half of the cores idle.** A search is five to seven round trips of 2 to 5 ms, and one machine whose host is busy has a fifteenth of the gateways.
- **An edit has a row in about 34 groups of each zone,** and each of 720 replicas syncs each epoch. Neither was changed, nor were the bytes much.
- **A large overload is a collapse.** Offered 15,000 with edits, the cluster answered 8,900 searches a second, in 2.8 s at the median, and no edits. Silent connections were dropped
  and made again, 9,000 a second on one machine, whose tunnel took a whole core and lost packets. It recovered by itself when the load ended. Why admission did not
  prevent it was not looked into. Each gateway has only a 262nd of the backlog to judge by.

## Wrong guesses

- **That the calls were the cost.** With its edits a search still takes 22, of which 3.5 are steps. Most of the rest share packets, and cost little beside a wake-up.
- **That twice the partitions would be free.** They were chosen for a load that was held to 100,000 listings a second, which rose to 130,000. But they add calls for staging and fetching, and five were not tried again.
