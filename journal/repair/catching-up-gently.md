# Catching up without slowing searches

> **In short.** A replica that is behind rests between records so that searches keep their cores, unless that would make it fall short of twice the
> cluster's pace.
>
> **Since then.** Only [the last section](#no-more-idle-scheduling) and [the schedule](#too-gently-a-schedule) describe the code. The turns and the idle
> scheduling of the earlier ones are gone.

## The first attempt

**The problem.** With six nodes on one 8-core machine, the fault table's row `older-disk-leader` had a search p99 of 67 ms,
where 50 are allowed. A CPU sampler showed the cores 75% busy before the fault, and the returning node taking two or three of
them to replay its logs. That cluster had passed before. Since then each of its nodes holds four replicas and not two, so that
it can grow, and the sweep of the load's hot terms is still running when the first row starts.

| Option | What came of it |
| --- | --- |
| Replay at a lower priority | Not built. Where each node has its own scheduling group, a priority counts only within the node. |
| A node's replicas take turns while far behind, for up to 15 s (`replica/keeper/lagging.rs`), and the sweep slows when writes do | A lower p99 in 14 of 16 pairs of runs: for that row 57, 69, 77 and 110 ms before, and 55, 51, 91 and 53 after. Recovery takes about twice as long. **Kept.** |
| Fewer epochs at a moderate load: 6.4 ms apart there, not 3 | Not compared in pairs. Without the turns, the row had 105 ms. Kept, for the syncs that it saves. |

**None of this met the limit in those runs,** and with both changes six rows missed it, which is the most of any build. Those six
pass on 32 idle threads. [The results](../../results/fault-results.md#earlier-rounds) have every build. The next things to try are a
pace that follows the machine's idle time, and one sync for all the replicas of a node.

**A wrong turn.** The turns were removed in `115f92d`, on the strength of the first two pairs, and restored in `9b2eaa2`
once the rest were in. That first commit's subject is wrong.

## The second attempt: a timeline

Every figure below is from `faults --nodes 6 --rows ROW` on one of six virtual machines with 8 cores, straight after the
load, which is the hardest time. Builds had thin LTO. A private copy of the tool also wrote out each request's latency, and a
sampler read each process's CPU four times a second. The machines' speeds drifted, and their hosts withheld from nothing to
three cores, so variants took turns on each. It showed four causes, and only one was the catching up.

1. **The machine was nearly full before the fault.** Epochs were 6 ms apart, and six nodes made 6,000 syncs and 39,000 sends a
   second for 2,000 searches. Workers ran for 30% of the time, and waited for a core for 30 to 50%.
2. **Replay** took 1.3 to 1.8 cores at the priority of requests.
3. **A storm of flushes,** in `older-disk-leader`, on all nodes, a second *before* the fault. That row first restarts every
   coordinator. The horizon stands still for six seconds and then jumps, so all 24 stores had a backlog at once, hurried, and
   held up applying. The searches' median reached 270 ms.
4. **A restarted member of the coordinator** answers pings, but holds its watermark back. Two rounds in three waited 10 ms for it.

| Option, in `empty-disk` unless it says | The searches' p99, ms, in each run | Kept |
| --- | --- | --- |
| Nothing changed | 13, 78, 22, 65, 36, 14, 26, 47, 98, 97, 37 | |
| Epochs 19 ms apart at this load | 37, 16, 61, 28, 21, 10, 35, 49, 80, 29 | No: an edit's median is 40 ms, not 15, even where there is room |
| Four workers a node, not two | 56, 52, 50, 27 | No |
| Waking threads preempt | 32, 36, 80, 35 | No |
| Flushes and merges only in idle time | 45, 34, 70, 49 | No, and they could starve |
| Hardly any sweep of hot terms | 34, 40, 50, 95, 93, 24, beside 14, 26, 47, 98, 97, 37 | No |
| With longer epochs and no sweep, time slices of 0.5 ms | 16, 10, 76, 23, 111, 13, beside 16, 12, 47, 37, 71, 17 | No |

Those were switches in a scratch build, and were not committed. The next three had lazier merges too. Every second figure is of `older-disk-leader`.

| Option | p99, ms | Serving after, s |
| --- | --- | --- |
| Replay only on idle cores (`SCHED_IDLE`), all replicas at once | 32, 62, 77, 198, 61, 55 | 5 to 8 |
| And a pause after each epoch of twice the time that epochs take to reach the watermark | 9, 30, 49, 67, 78, 50 | 5 to 6 |
| And one replica at a time. **Kept.** | 10, 17, 14, 17, 20, 16 | 10 to 16 |

A longer recovery dilutes its own p99, but the slowest search fell too, in four of those six. Replay stops taking turns after 15 s, and
competes with requests after 30, or as soon as nothing has been sealed for 1.2 s, since then writes may be waiting for it.

**Also kept,** each reasoned from the timelines and not measured apart:

- A backlog of flushes hurries, and holds up applying, only while writes add to it. A node's jobs share their rests.
- A member that both others have outrun is asked last for 300 ms. A replica far behind refuses a read at once, not after 12 ms.
- Stores are checked at a low priority, and logs are lent a megabyte at a time.
- A node with a full disk tries one small write before each new incarnation. It used to check all its files every second.

**Together,** and with the other savings of that time in the store and the gateway, by turns with `9504961`, twice on each machine:

| | `9504961` | Now |
| --- | --- | --- |
| `older-disk-leader`, p99 | 53 to 261 ms; 12 of 12 failed | 9 to 21 ms; none failed |
| `full-disk`, p99 (without the last of the list above, and the member asked last) | 12 to 77 ms; 3 of 12 failed | 8 to 41 ms; none failed |

**The price.** On such a machine an edit's median is about 35 ms, not 20. Straight after a load, a node serves after 10 to 17 s, not 5 to 12.

**What still fails.** Three runs of an intermediate build, while the host withheld 0.8, 2.1 and 2.9 cores: `clocks` with
63 ms, `full-disk-leader` with 88 and `empty-disk-leader` with 103. The old p99 of 730 ms in `full-disk` did not come back in 13 runs of the old
code. Its host withheld much too, and a profiled run of `empty-disk` that lost one core had 482. So that is the likely cause, but not a proven one.

**The tool's own share.** It takes 0.3 cores, or 0.8 with its relays, and up to 3 when a stall wakes its parked clients: it links
mimalloc, which has a huge page zeroed for each. That deepens any stall. It was left as it is. Reading `/proc/net/tcp` happens only for a new connection.

**Wrong guesses.** That the sweep mattered. That idle cores meant a scheduler which left them unused: the gaps were 83 µs long
at the median. That a low priority would be enough without turns.

## Too gently: a schedule

**The problem.** After a load of 400 million listings, six of 60 nodes were still catching up, one for five minutes, with half of the cores idle.
A load goes at the pace of each set's second replica, so the third gains only by being faster than that.

**Seeing it.** Twelve nodes loaded 5 million listings, and one was frozen for 10 s after the first five. The machine was shared with compilers, at a
load average of about 100, so it had no idle time to speak of. The node used 0.3 cores for the next 30 s, and *lost* ground, from 224
epochs behind to 649. That was the half minute in which a lagging replica takes only idle time. And any five seconds without a turn, as while waiting for a flush or a
copy, began that half minute anew.

**What changed.**

- A lagging replica must apply two epochs for each that is sealed. Whenever it is behind that schedule, it runs at normal priority, and takes no turns.
  So it is as gentle as before wherever idle time is enough, and otherwise takes about twice what applying usually does.
- It fetches the next records while it applies the last. A megabyte from a peer's log costs two round trips, which had been added to each.
- The status says what is left, and how long that will take at the pace of the last ten seconds.

| Each run | Epochs behind after 4 s | After 16 s | After 32 s | Caught up after |
| --- | --: | --: | --: | --- |
| Before | 224; 189 | 445; 382 | 649; 570 | 52 and 48 s, and only once the load had ended |
| Before, with the slower load of the next row | 180 | 335 | 324 | 45 s |
| Now | 113; 148 | 0; 0 | | 12 and 16 s, during the load |

**Not built: holding a bulk load to the pace of the slowest replica,** as MongoDB's flow control does for a majority. It is the only true
guarantee, since a replica on a slower machine cannot gain on a load that fills its peers' one applying thread. But one bad disk would then slow
every load, and telling that from a lagging replica takes a judgement that the coordinator does not make today. Such a node shows as not gaining.

## When there is no idle time

On a machine where other programs kept a load of over 100 on 32 cores, the witness saw one gateway stand still for 2 s while its node was catching up
([the run](../../results/fault-results.md#the-second-rounds-first-check)). The other five did not. A piece in idle time takes the store's locks, and so do the workers, for the status and
for maintenance. If the piece loses its core while it holds one, both workers may wait for it, and no other program gives way. That is the likely cause; no stack was taken.
On a machine of its own this ends by itself, since a worker that waits frees a core.

A thread cannot be raised from idle scheduling without privileges, and to keep the workers from every lock would take a change at each caller. So a piece that takes 200 ms now
ends the spell's idle time. The first such piece can still hold a lock, but there is one of them where there were 30 s of them. The schedule alone would not do that, since a lagging replica that has
made up its arrears goes back to idle time.

**That was not enough.** With it, the same seed had four late answers, from a stall of about 1 s just as catching up began. Two designs are left to try: to test for idle time with a job that takes no
lock, before the first piece; or to give up idle scheduling for turns and rests at an ordinary priority.

## No more idle scheduling

The second design is what there is now. A test for idle time could pass a moment before the machine filled. And the store's locks are not the only ones: such a thread also
takes the allocator's, the runtime's when it wakes a task, and the kernel's on the address space. No care in our own code removes those.

So a lagging replica applies each record as any replica does, and then **rests, holding nothing.** A node's lagging replicas share one account, and together work for half of the time. Since
work is measured by the clock, they rest longer where cores are short. The schedule is as it was. The turns, the pieces, the watch for starvation and the flag that kept requests away from a
lagging replica's locks are all gone.

The story of a lagging replica in the simulation had passed with the schedule disabled, because the watch for starvation did its job too. It now fails without it.

Each of these was then run once, at a raised priority on a machine with a load of about 100. `witness --seed 1 --overload` on two cores passed, with none of 152,014 answers late. It has passed by luck before, so that is
no proof of a cure. `faults --nodes 6 --listings 300000` passed `empty-disk` and `older-disk-leader`, with a searches' p99 of 10 and 18 ms, and the node serving after 4 and 5 s.
