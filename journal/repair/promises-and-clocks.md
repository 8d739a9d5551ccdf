# An audit of promises and clocks

[The split brain](syncing-claims.md) had two causes: a message promised what was not yet synced, and a wall clock decided something. This is a search for others in `consensus`, `coordinator`, `replica` and `node`.
It went through each crate's list of requests, and through every caller of `Host::wall_clock`. It was done by reading. It found one more bug.

## Messages

| Message | What its receiver relies on | What backs it | Verdict |
| --- | --- | --- | --- |
| A claim, in a `Fence` or a `Report` | Its number is never used again | It was nothing. Now `Context::claim` syncs it first. | **Fixed** |
| The answers to a `Fence` and a `Survey` | The peer has the claimant's tenure | It was nothing. Now they wait for the sync, and a disk that fails promises nothing beyond its process. | **Fixed** |
| The answer to a `Fence`, for tickets | Older messages are refused | Tickets are random, and new at each start. | Sound |
| The answer to a `Survey`, for the log | Nothing: it may have entries that are not synced | The caller syncs what it adopts before it takes part. | Sound |
| A brief `Survey`, `Knock`, `Identify`, `CallBack` | A hint that another process runs | No safety rests on them. | Sound |
| A vote, and a request for one | One vote in a term | `vouches_for_disk` holds both back. After a restart the vote counts as spent. | Sound |
| An acknowledgement of entries | They are on disk, with the term and the tenures | The same. The ballot is queued ahead of the entries. | Sound |
| A leader's entries, heartbeats and pre-votes | Nothing | The leader counts its own copy only once that is synced. | Sound |
| A verdict, a registration, an order, a hand-over, `Follow` | The command is committed | They come from applying the log. | Sound |
| `ReadWatermark`, which also writes one back | A member never gives out a lower one | It is in memory only. A restarted member gives none until it has that of all that was sealed before. | Sound |
| `HoldRenewal` | The renewal outlasts a restart | It is answered after `renewals` is synced. **But a start took any error in reading that file for its loss,** even a sync that failed once, and then removed it. | **Fixed** |
| `ConfirmExpiry` | The member holds no renewal of an overdue pin, and takes none | It is served only once the file has been read. A restarted member takes none until it has the log. | Sound, but see below |
| `Stage`, `Restage` | The slice is on disk | The answer waits for the log, also for a copy of a slice that is still being synced. It names the incarnation, which a failed sync ends. | Sound |
| `Report`, `PassOn`, `ReadLogged`, `ReadHealth` | The epoch is on disk | `logged` rises after the sync. `Wal::open` writes and syncs again what a killed process left unsealed. | Sound |
| `Report`, for `max_reported` | No later epoch was ever reported | `unapplied` is removed and its directory synced before the report. If a kill comes between the two, `Home::make` syncs that directory at the next start. | Sound |
| The request for a hand-over | The new replica has caught up | It goes by `durable`, and names the incarnation. | Sound |
| `BeginCopy`, `ReadLog` | The lender has that epoch on disk | It waits for `logged`, and a log lists only synced records. The borrower syncs its copy before it gives up its store. | Sound |
| `ReadFeed`, `ReadParcels`, `ReadSlice`, `ReadDigests`, `ReadResults` | The contents are true | They may run ahead of the disk, but follow from sealed epochs alone. Nobody drops anything on their word. | Sound |
| `Lacks`, `CheckIn`, `ShareHeadroom`, reports of space | A hint | A wrong one costs a refusal, a copy or a line in the status. | Sound |
| A registration's `new` | The directory has not been in the cluster | The identity is synced before any replica writes. A member's log names the cluster too. | Sound |

`a_renewal_that_the_members_hold_outlasts_a_start_at_which_their_syncs_fail` lost its point in time before the fix. The member now tries again, unless the file is damaged.

One case was left, and [has since been cured](../testing/six-untraced-failures.md). Two members hold a renewal while there is no leader. One of them loses its disk and recovers, and the other is cut off before it can pass the renewal on. The point in time can then expire by its earlier deadline. Its next search gets a 404, and no wrong answer.

## Wall clocks

| Where | What it decided | Verdict |
| --- | --- | --- |
| `Holders::claim` | The order of tenures | **Removed.** Until version 10 it still lifts a claim above those that version 9 never saved. |
| `coordinator/server/time_of_day.rs` | The `now` that was sealed with an epoch of version 7 | Gone with that version |
| A pin's `opened`, a job's `started`, a script's `now` | They are a gateway's time, which the coordinator and the replicas only store. | They decide nothing here. |
| `ReadClock` | A member tells a gateway its time, for the dates of backups. | It decides nothing here. |
| Keys, pins, leases, slices, fills, the horizon | They go by log time, which adds up what leaders measure on their monotonic clocks. | Sound |
| Elections, vacating, the failure detector | They count ticks. | Sound |
| Loans, trimming, throttles, pauses | They use the monotonic clock. | Sound |
| Nonces, tickets, the cluster's id | They are random, and no time seeds them. | Sound |
| `platform/tls` | Whether a certificate has expired | A clock that jumps past that date refuses new connections, as it must. It cannot cause a wrong answer. |

Apart from that floor, `ReadClock` is the only caller of `Host::wall_clock` in the four crates. The [simulation](../testing/replaced-machines.md) sets every node's clock at random, and excuses nothing for it.
