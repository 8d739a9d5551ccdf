# Backups and wall clocks

## The problem

The guarantees said that nothing changes when clocks jump. Two scripts, which falsify one gateway's clock, showed otherwise in 0.9.

- Eight days ahead for ten seconds: the retention took its cutoff from that clock, and deleted all but the last snapshot.
- An hour ahead for four idle seconds: each segment's time was `max(now, the last one's)`, so the false time stuck for an hour. A restore of any true time in that hour gave the state from before the jump, with a 200.

A clock that went *back* gave a *later* state in the same way. The lint against real clocks had not helped, since `Host::wall_clock` is allowed, and the simulated tests of jobs never set a clock.

These are two problems. An age needs no time of day at all. A restore by `time` needs nothing else.

## Ages

| Option | Verdict |
| --- | --- |
| The leader's wall clock | It is still one machine's. |
| The median of the members' clocks | A single node has only one, and one bad time server moves all three. |
| The store's times of files | They change when a repository is copied, and a local folder has the gateway's clock. |
| Limit what one cleanup may delete | A clock that stays wrong still deletes all, only later. |
| **Log time** | Chosen. It never runs fast. It stands still without a leader, which only keeps things longer. |

Each snapshot and each segment now has its log time. My first rule was log time alone, and it was wrong for copies: a cluster that is started from images ten days old has the original's id and a log time that is ten days behind.
The original would have taken that copy's fresh backup for an expired one. So whatever is not of a stream that this cluster is writing must be old by the time of day too. A wrong clock can then only delay a deletion.

What 0.9 wrote has no log time. It goes once a later snapshot has outlived the retention, so for one retention after the upgrade a repository holds up to twice as much. To date it by its wall time would have kept the bug for that week.

## Times of day

| Option | Verdict |
| --- | --- |
| Drop the `max` | Times are then unsorted, and the search by halving is wrong. |
| Log time plus a fixed lead | Log time loses every outage, so the lead cannot be fixed. |
| Detect steps by the lead over log time | A step forward looks like an outage. On paper, a jump of 10 s and a later outage of a minute made the false stretch trusted, and the true one refused. |
| Detect steps by the runner's monotonic clock | Exact within a run, but blind to a clock that is wrong from the start. |
| The median of the members' clocks | Exact for any one wrong clock, but no help to a single node, or when all are set. |
| **The last two together** | Chosen. Each covers what the other misses. |

The median costs one round of small calls a second, and needs cluster version 10. It waits for the third member only if two disagree. If that one is down, the clock wins that is nearer to the last agreed time. At first the gateway's own clock broke the tie, but it is often on the very machine of the wrong member, which so had two votes. The chaos test found that in one of twenty seeds.

A step is recorded in the next segment, which begins a series. So the halving that already finds the ends of series finds every step, and no further file is read. Steps cut a log into eras. Nothing can tell which side of a step was right,
so the rule is that **a time means what the clock means now**: an era is trusted if the later steps add up to nothing. A jump that is undone costs only its own times. A clock that is corrected for good costs all earlier ones,
and the refusal then names the epoch at which the clock showed that time. To trust both sides would have answered wrongly for a clock that had been an hour ahead for two hours.

If most clocks are wrong and stay so, times are by those clocks. Nothing in the cluster can know better.

### The logs of 0.9

[A stricter rule](../bugs/v11-k13-one-gateways-clock-was-trusted.md) has replaced this one.

They record no step, but have its traces: a gap between two times without the times of its epochs, and segments with the very same time. A jump and its correction cancel out, so halving cannot find them.
To read a week's 600,000 segments would take twelve minutes at 20 ms and 16 at once. So a restore by time reads 4,000 on either side, and refuses all from a gap to the end of the standstill that follows.
It also refuses an idle outage, which looks the same. It cannot see a clock that stayed ahead for longer than those segments, nor one whose correction was followed by no write until it had caught up.

## The audit

Every use of `wall_clock`, `SystemTime`, `Timestamp::now`, `WallTime` and a file's time in `snapshots`, `jobs`, `gateway`, `api`, `http`, `observe` and the command line:

| Decision | It rested on | What a wrong clock did | Now |
| --- | --- | --- | --- |
| The retention's cutoff | The cleaner's clock | **Deleted the history** | Log time |
| Which snapshots and streams are older than the one that is kept | Their writers' clocks | **Deleted newer ones** | Log time, or epochs |
| A snapshot that is silent for a day is dead | The cleaner's clock, and the store's | **Failed a neighbour's running snapshot** | Only this cluster's, by log time and those clocks together |
| The epoch of a `time` | The runner's clock, and that of any snapshot's gateway | **Another state** | The median, and eras. A snapshot's time counts only where the log bears it out. |
| Which log has the last epoch | The times of their ends | **An older state**, if the newer log seemed to end before the other began | Each snapshot's `order`, which is above all that the repository had |
| The order of a listing, and the choice of a parent | Start times | The last was not the newest | The same `order` |
| Whether a client's snapshot may name a stream | One gateway's start against another's save | **A clone's log replayed on it** | The saved epoch against the first that the gateway has seen |
| Whether a snapshot is the backup's own | Its name's time against its start | It never expired | Its flag alone |
| The lag that is alerted on | Two gateways' clocks | A false alarm, or a silent stall | The median, the task's age and a monotonic clock |
| When the next snapshot is due | The runner's clock | One came early | The median. It is never over an interval away. |
| Whether two clones wrote at the same time | Their clocks | A needless refusal, or none | Also the `order`. They share no other clock. |
| The week for which `restore` and `import --from` may write | The command's clock | **Brought deleted documents back** | The machine's uptime |
| Sweeps of objects that nothing names | The order of two listings | Nothing | Unchanged |
| Leases in a store | There are none: conditional writes and bookmarks decide | Nothing | Unchanged |
| Leases and records of jobs, idempotency keys, pins, scrolls, fills, change logs, remembered deletes | Log time | Nothing | Unchanged |
| Deadlines, the bound on stale answers, admission, connections | Monotonic clocks | Nothing | Unchanged |
| `now` in searches, scripts and writes by a query | The gateway's clock, fixed when the request arrives | It is the contract, as in OpenSearch | Unchanged |
| A task's start, `creation_time`, `_cat`, `_stats`, and the name that `epochal backup` makes up | One clock | They show it. A name that is taken is refused. | Unchanged |
| The end of a certificate | Each node's clock | A node that is ten years ahead cannot connect, and loses nothing | Unchanged |

## The tests

In every story of `crates/jobs/tests`, one node after another has a clock that is wrong by up to 30 days. `snapshots/clocks.rs` has the jumps of one clock and of all.
On real processes there are the two `clock_jump` scripts, and `old_log_with_a_clock_jump_restores_another_state.py`, whose log 0.9 writes.
