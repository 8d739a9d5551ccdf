# A share for applying, and refusing only what must be refused

> **In short.** Searches wait in a line of their own at each replica, so that a hot group cannot stop all writes. A busy replica passes steps to its
> peers, and at last refuses them.

**The problem.** At 400 million listings and 10,000 searches a second, one group's three machines were full while the rest were half
idle, and no edit was acknowledged for 20 s. The watermark needs two replicas of every group, so one hot group stops all writes.

**Why.** Every step was a task of the runtime, and applying an epoch is a chain of a dozen tasks: the feed's reply, the log, the report.
Each link waited behind all the steps that were ready. Nothing bounded those but the gateways' 96 reads each, and a gateway could only refuse
*all* searches alike, since it knew nothing of groups.

**Seeing it on one machine.** `bench/scenarios/run hot-group --rate 1000 --seconds 15 --tag sale`, on 12 nodes with 3 million listings and
no term split. It confines the tag's three nodes to a core each, and floods them with three times what they can do, of a search that takes
tens of milliseconds. The machine was shared with compilers, at a load average of 40 to 150, so only large differences mean anything.

| One run each | The flood completed, of capacity | Ordinary edits: p50, failed | Ordinary searches: p50, failed | Longest time without an acknowledgement |
| --- | --: | --: | --: | --: |
| Before | 1% | 5,048 ms, 74% | 181 ms, 76% | 743 ms |
| Now | 129% | 61 ms, none | 23 ms, 19% | 65 ms |

At ten times the capacity, with `--tag handmade` on 2 million listings, 89% of the capacity was completed, no edit failed, and the longest time
without an acknowledgement was 150 ms. Another such run had 70%, and 0.2% of its edits failed. In both, about ten of the flood's searches a second failed with
something other than a 429, presumably because seconds of work had lined up before the overload was recognised. A second's work is now an overload at once, and none has failed so since.

| `--tag handmade`, 2 million listings: the flood completed, of capacity | Three times | Three times | Ten times |
| --- | --: | --: | --: |
| With that | 81% | **79%** | **80%** |
| And no early second copy of a step while all replicas are busy, since even their pings are late | 104% | 122% | **78%** |

Bold figures miss the limit of over 80%. The machine's load average was 250 for the first row and 130 for the second, so the gain is not proven. At ten times, the
confined nodes also spend their one core on refusing, as they are gateways too. No edit failed in these runs, and acknowledgements never stopped for more than 132 ms.

The second change made the simulator's story of an overloaded group refuse 95 searches, where it expects 100 or more: it had been a
real overload only through those copies. Its steps now take twice as long, and its bounds are as they were.

The searches that still fail are those that need the hot group, which has a quarter of the terms. A share over 100% means that the
machine had less else to do than while the capacity was measured.

## What was built

- **Slots** (`replica/group/scheduler.rs`). A node lets two steps for each worker run or be ready, and the rest wait in a line that
  the runtime does not see. A step that gets a slot first yields, so every other task, and the sockets, go before it. Nothing is
  reserved, so searches still get all of an otherwise idle node.
- **The order of the line.** Probes first. A pass is due when it arrives, plus four times what it has run.
- **Spilling.** A replica declines a step that would wait 8 ms, and says how long. The sender avoids it for that long, and when all three have
  declined it insists at the shortest line. A second copy of a slow step is declined in the same way, so hedges no longer add to an overload.
- **Hedging.** A pass used to go to a second replica after 80 ms even if the first answered pings, and so the dearest searches were done
  twice. A busy replica now says so itself, so that is 240 ms. A silent one still gets 20.
- **Refusing.** Only after half a second in which every step waited 40 ms. A gateway takes a second to find an overload, so the group
  refuses first, and the gateway's backlog never stands.
- **Flushing** has a sixth of a thread's share of a busy core, and applying waits for it in the end. A flush that begins when the store is
  pressed now runs at normal priority. (Reasoned. No run was long enough to show it.)

## Not chosen

These were reasoned, and not built.

| Option | Why not |
| --- | --- |
| A runtime of its own for searches, on niced threads | Each step would change threads twice, and most steps take less than that costs. A niced thread that holds the memtable's lock holds up applying. |
| One worker kept free of searches | A quarter of a machine of four cores, and half of a node that shares one. |
| Always the pass that has run least | In an overload new passes would always go first, and those nearly done would time out. |
| Two random choices for every step | Two steps in three would cross zones, even on an idle cluster. |
| Refusing at a fixed length of line | Steps take from 20 µs to 100 ms. |

## A wrong guess

**That the age of the first in line tells how long a new step will wait,** as it does in CoDel. It tells how long an *old* one has. At three
times the capacity, three times too many steps got in before the first was 40 ms late, and the line swung to over 100 ms, where passes began to
go before probes. The scheduler's test caught it. While a node is refusing, it now also multiplies the line's length by the mean work of a step.

## The groups hid an overload from the gateway

Once groups refused searches, the test that floods a node with searches and then with writes began to fail: 212,994 searches were
refused, all by the group, and no write was. A gateway refuses writes when reads pile up in it, and now they did not. It also counted each
refused search as finished work, which raised its limit further. So in a surge of both kinds, writes got all that they asked for.

A refused search no longer counts as finished. And while groups refuse over three quarters of a gateway's reads of the last second, a write beyond the usual rate is
refused if the last read was, which keeps searches from being shut out. Without that threshold, one busy group would cost sellers their writes.
The first try, a quarter of the last 128 reads (90c1293), did just that in the simulator's story of an overloaded group, and so did a half:
there the searches alone are over twice too many. So three quarters was chosen to fit the two tests ([and was wrong](#three-quarters-was-wrong)), and not measured on a real cluster. Its price is that
in a milder surge of both kinds, searches may lose more than writes.

Making groups slower to refuse was not tried, since it would bring back the queues that they are there to prevent.

## Evening out the machines

Hot terms were judged by shard, and a shard's searches had to be those of half a group before anything moved. So a group could have twice
its share, spread over a few shards, for ever. Spilling cannot help with that, since all three replicas are equally hot.

`heat/advice/groups.rs` now takes terms off a group that has over 1.35 times the mean of the searches. Moving a term reissues every document that
has it, at 5,000 a second: a word on 0.5% of 400 million listings takes seven minutes. So there are three economies.

- Nothing moves unless the group's steps are really kept waiting. An uneven cluster with room to spare is left alone.
- Terms go in the order of their searches for each document, which the sample of writes tells. Short lists that are much searched go first.
- Terms move whole, so a scored search takes no further round. Only the rule for shards cuts a term up.

**This has been tested on samples, and not on a cluster of separate machines.**

### Much of the unevenness was two filters

The shards' `postings_read` on `peak.toml`, added up as for 20 groups, gave the busiest group twice the mean. Two shards stood out, with the tags `vintage` and
`handmade`. Their work was probes. They are on 5% and 8% of the listings, which is too few to be among the first 16 terms that are split, and only those get
[marks](../search/cheaper-steps.md). So a common word with such a filter sent its whole list to the tag's group: 302,679 candidates in one search.

| Option | Verdict |
| --- | --- |
| Split them once searches show them hot | It happens, with 20 groups. But the probes remain, and at 400 million it reissues 52 million listings, in three hours. |
| A mark for every keyword on 4% of the documents | Not built. Dozens of tags are that common and are seldom searched, and each bit is paid for in every row of every group. |
| Keep some marks for terms that prove much searched | Not built, for want of time. It is the right way for an index that is serving, but takes the same three hours. |
| The setting `common_filters`, which marks them before anything is loaded | **Built.** It costs nothing, but somebody has to know the shop. |

| 2 million listings, 60,000 searches, one run each | Work of a search, in rows | Busiest shard over the mean | Busiest of 20 groups |
| --- | --: | --: | --: |
| Without the setting | 2,327 | 15.5 | 1.94 |
| With it, while the load's other splits were still being swept | 2,464 | 9.6 | 2.29 |
| With it, 20 s later | 1,826 | 4.9 | 1.61 |

That cluster had 4 groups, so nothing had been moved to even out 20. What is left is for the rule above.

## Left

- **A surge of everything still stopped acknowledgements.** All 12 nodes were confined to six cores, which the machine's compilers also used, at a load
  average of 230. They held 4,000 searches a second with their edits. At 12,000 they completed 1,994, and no edit was acknowledged for 5.1 s. The line
  bounds only steps, and here the edits alone were too many. Flushes, which have a low priority, are the first suspect. It was run once, and not on a quiet machine.
- A group refuses cheap searches as readily as the flood that overloads it. A pass's cost is not known until it has run.
- Merges keep their low priority, so a long overload leaves more segments.

## A surge of everything, again

The first item above was taken up later. Six nodes with 200,000 listings were confined to a few cores, with and without busy loops beside them, on a machine with a load
of 100 to 300. So again only large differences mean anything. With the nodes down to 0.6 cores in all, and twenty times too much offered, no edit was acknowledged for 18 s.
`/proc/*/task/*/schedstat` showed where, and the code showed why. Flushes, the first suspect, had hardly run.

| Cause | Cure |
| --- | --- |
| A partition applies at a low priority, and cannot be hurried once it has begun. Those threads were always runnable, and **waited 113 ms at a time,** where workers waited 2.5. | After one epoch that took 150 ms that way, a partition does not give way for 2 s. |
| They did so holding the memtable's lock, which fetches wait for on the workers. | That part of applying is handed to a thread of normal priority. |
| A flush that began in calm had a low priority too, and applying waits for it in the end. | Flushes give way only by resting. Merges, which nothing waits for, stay low. |
| Sealing stops six epochs ahead, so each epoch held all that came during the last, up to a second of a fast core's work. Nothing is acknowledged during one. | While three are under way, an epoch holds 200 ms of what has lately been sealed, or about a thousand edits. |
| A gateway needs ten periods with progress to be sure of an overload, and writes make progress an epoch at a time. What it let in meanwhile was applied after it had timed out. | Three periods are enough for writes, if they hold a second's work and have grown by a quarter. For reads that rule refused some after a mere stall. |

| Before and after, side by side; one run of 20 s each | The longest time without an acknowledgement, ms | Edits with an unknown outcome |
| --- | --: | --: |
| Two cores each, 4,500 searches a second and their edits | 660, and 389 | None |
| The same with six busy loops, at 3,000 | 588, and 185 | None |
| Four cores for both, at 7,500 | 1,132, and **1,301** | 13,020, and 650 |
| The same with twelve busy loops, at 4,500 | 5,963, and **2,954** | 28,780, and 1,280 |

The last two rows are at five to seven times what was completed, and the machine's load reached 980 in them. In them the new build also completed a fifth less. In the first two it completed more. **So a
cluster that is starved of cores can still go over a second without an acknowledgement.** A gateway lets 64 writes in however slow they are, which there is seconds of work.

At three times the capacity (`surge --capacity 3300 --seconds 25`, three nodes on four cores), 87% of the capacity in searches and 97% in edits was completed, and the longest time without an acknowledgement was 340 ms.
The limits on latency held neither before nor after that surge, on that crowded machine. Under a flood of one search (`hot-group --rate 600 --seconds 15 --tag new`, 600,000 listings), no edit failed, and that time was 132 ms.

A low priority is still held, for an instant at a time, with the allocator's locks and with a store's list of parts. If epochs take over 1.2 s to reach the watermark whatever they hold, they shrink to their least size.

### Three quarters was wrong

If writes get all that they ask for until a share *r* of the reads is refused, then a surge of *s* times the capacity can leave the reads with (1 − *r*) *s* of it. Four fifths are promised, so *r* must be a fifth.
The model in `admission/tests.rs` agrees, and showed a second fault: to let the last read stand for the next gave writes more than their share at any threshold.

| Searches completed, of capacity, in a surge of | 1.2 | 1.5 | 2 | 3 | 8 |
| --- | --: | --: | --: | --: | --: |
| Three quarters, by the last read (before) | 87% | **67%** | **50%** | **74%** | **70%** |
| A fifth, by the last read | 95% | 91% | 85% | **78%** | **72%** |
| Three quarters, by the share | 87% | **67%** | **50%** | **74%** | 99% |
| A half, by the share | 87% | **76%** | 99% | 100% | 99% |
| **A fifth, by the share** | 96% | 100% | 100% | 100% | 99% |

On real nodes, the old rule had refused 84% of searches and 51% of edits. The new one refused 36% and 33% at 1.6 times the capacity, and 48% and 46% over a run with a surge of three times.

The high threshold had been there to spare sellers when one group is flooded. But a share of the reads cannot tell that case from the other, and the number of groups can. So a refusal now counts
only while most groups are refusing, and a flood at one costs no write however large it is. A gateway's first 64 writes a second are spared too.

The model itself had a fault. It offered a step's read before its write, so in a flood writes found the door shut more often. It had passed only by what piled up before the overload was known.

## Tests that could not fail

`a_busy_replicas_steps_go_to_its_peers_…` passed with no step ever declined, since hedging also gets a step to a peer, only later. It now bounds the reads' 90th percentile too, which is
22 to 28 ms with declining and 57 to 77 without. For that its steps take 10 ms and not 20, and a third more reads are sent.

## A zone that is cut off, and a frozen leader

At 400 million, searches had a p99 of 220 ms while a zone was cut off, but that counted the cut zone's own gateways. In the simulation, those through another zone have a p99 of 25 to 39 ms in the very first
second, which a test now holds to 50. `bench/scenarios/machine` can leave a zone's gateways out, so that real machines can show the same.

While the leader was frozen, the edits' p99 was 490 ms: 350 until the election, and then an ordinary epoch. That was left as it is. To meet 250 would take an election after about 100 ms, and a healthy leader on a busy
machine can go that long without a core.
