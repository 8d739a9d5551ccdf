# Version pileup: pins, old rows, and a disk that stays level

> **In short.** All the points in time of one memtable share a snapshot that is kept aside, so they force no flush and fresh searches never meet old
> versions.
>
> **Since then.** The merge policy [was changed](writing-less.md#merging-less) [twice more](fitting-in-memory.md#merges), and sources have
> [another compression](compressing-sources.md#4096-tokens).

**The problem.** Reading the code against the promises showed five gaps.

1. A pin was a checkpoint that was kept, so opening one froze every memtable in the cluster. A client that opened one
   every 100 ms gave fresh searches 60 memtables to look in, and every pin saved its own bitmap of all dead rows.
2. Postings hold 32-bit offsets, so segments were never merged across 2^32 seqs. At the peak that is 20 hours, after
   which a table would gain a segment a day for ever.
3. Nothing refused a pin for want of space, and 300 clients' pins could deny a slow search its own.
4. Deletes keep 32 bits of their epoch. A pin that was renewed for 2^31 epochs would have seen later deletes as earlier.
5. The disk took about 814 bytes for each listing and replica at 50,000 edits a second, where 700 are allowed.

## Pins

| Option | Judged |
| --- | --- |
| Let pins wait for the next flush, or share an epoch a second | Opening one would take seconds. Not built. |
| Merges keep the rows that pins can see, as in most LSM trees | Each version is stored once, but fresh searches wade through them all. Not built. |
| A side segment for each pin | Writes half a memtable for each pin. Not built. |
| **One *pinned snapshot* for all the pins of a generation** | Built. |

A pinned snapshot is the checkpoint before the generation, and the segments that the generation was flushed to. Those keep the few
dead rows that a pin can see. Three small things then give each pin its exact epoch: the generation's deletes, each with
the first pin that it hides from; how many rows had been born at each pin; and a dictionary of *rewinds*, the steps by
which each count goes back. The last was the hard part, since BM25 needs every count at the pin's own epoch.

**A wrong guess:** that rows which came after the pin could simply be marked dead. The model test objected that a list
must not show them at all. Lists under a pin are now cut short, and the test is unchanged.

With a pin opened every 100 ms and held for 30 s, so 300 at a time, on 10 million listings at 60,000 edits a second
(`churn ... 10000000 300 0.1/30`), one node's two stores took a mean of 136 bytes a listing in the first 100 s and 172
in the second, against 114 and 132 with no pins. Fresh snapshots had 9 and 7 parts, no more than without. On three real
processes, with 200,000 listings, 300 searches a second and the referee's checks and limits holding, a client opened 300
pins in 30 s. Each gave the same scored page and count 45 s later, through another gateway.

**What it does not achieve.** A pinned snapshot keeps whole segments. So one pin also keeps the rows that were already dead in
them, about a quarter. And long-lived pins that are minutes apart each keep their own copy of a row that was merged in
between. Rewriting what pins hold was only reasoned about. The bound is refusal instead: a replica whose pins keep more
than twice its checkpoint (and 256 MiB), or whose disk has less free than twice its checkpoint, has the coordinator
refuse clients' new pins for the next ten seconds. A gateway's own pins, for slow searches, are exempt and have their
own 300 places. Before cluster version 7, a pin ends after 2^30 epochs, which is at least 37 days.

How much more that is than the pins can see, in bytes a listing for one node's two stores, whose living rows take about 100.
These are from `churn ... LISTINGS SECONDS EVERY/10000`, which refuses no pin. What they see is the versions that nothing else
does, at the size of a living one.

| Listings | Pins | The oldest is | They see | They keep | Times |
| --- | --- | --- | --- | --- | --- |
| 3 million | one | 100 s | 57 | 139 | 2.5 |
| 3 million | one | 200 s | 70 | 132 | 1.9 |
| 10 million | one | 40 s | 14 | 39 | 2.9 |
| 10 million | three, a minute apart | 140 s | 44 | 154 | 3.5 |
| 3 million | six, 30 s apart | 170 s | 165 | 501 | 3.0 |

So the factor is two to four and does not grow with their number, and one pin keeps at most the checkpoint of its day. With the
refusal, all pins together come to keep about three checkpoints at most. **The price is that an index which is edited this hard
takes only a handful of long pins from different times.** Rewriting a pinned snapshot without its dead rows would save a quarter. The rest is
rows that are still alive, and to share those a pinned snapshot would have to read segments that were merged after it, whose counts
and settled deletes have no epochs. Neither was built.

## Rows that are never edited

A segment that spans more than 2^32 seqs is *vast*: its postings hold rows in place of offsets, and a lookup translates.
Other segments pay a branch for each block. Giving old documents new versions would have needed no new format, but
`_seq_no` would then change with no write.

## The disk

**Logs.** Each was kept for 20 s behind its checkpoint, in case a peer needed it, and staged slices for their whole 30 s.
Now a replica asks its peers, and keeps the 20 s only if one is behind or silent. A slice goes once the horizon has
passed its epoch. By arithmetic, logs and staging at the peak fall from about 250 bytes a listing to about 100.

**Merges.** The old figures for size had left out the segments that were being written, and the policy liked to
rewrite nearly the whole table at once. A throwaway model of the benchmark's edits (rows and deletes only, 12 stores,
30 minutes) compared policies. Sizes are multiples of the living rows, with merges under way.

| Most dead | Most of the table in one merge | Mean size | Peak | Rows written for each edit | Segments |
| --- | --- | --- | --- | --- | --- |
| 35% (before) | all | 1.41 | 1.78 | 3.0 | 4.9 |
| 25% | all | 1.40 | 1.75 | 3.5 | 4.9 |
| 20% | all | 1.42 | 1.94 | 4.2 | 4.9 |
| 25% | 34% | 1.30 | 1.47 | 4.4 | 5.5 |
| 28% | **50%, and 12% beside another merge** | 1.32 | 1.46 | 3.6 | 5.2 |

**A wrong guess:** that tolerating fewer dead rows would shrink the disk. By itself it only makes the largest merges
come more often. The store now uses 27%, 50% and 15%. On the real stores (`churn ... 10000000 600`, one run each on a
crowded machine, from 100 s on), in bytes a listing for one node of four:

| | Group: mean, most | Partition: mean, most | Written for each edit | Parts at each 100 s |
| --- | --- | --- | --- | --- |
| Before | 78, 129 | 67, 122 | 146 + 115 | 8.2 and 6.8 |
| Now | 74, 101 | 61, 90 | 172 + 136 | 9.4 and 7.0 |

So four nodes take about 540 bytes a listing, or 640 with the logs. **That has not been measured on a cluster at the
peak.** The price is 18% more bytes written by the stores, and perhaps one more part in a group: that run had less CPU
for its merges, so the model's 0.3 may be nearer.

## Out of the tail

A smaller merge also leaves less of a table cold. Old memtables and segments used to be freed by whoever let go of them
last, which could be a search. A background thread now does that 200 ms later. Both were reasoned, and not timed.
Starving merges with a lower priority was rejected: with more segments searches cost more, which starves merges further.

## The cost of loading

`edit_cost`, before and after side by side, in µs of CPU:

| Listings, edits | Load before | after | Edit before | after |
| --- | --- | --- | --- | --- |
| 2.5 million, 1.5 million | 20.3 | 16.0 | 27.7 | 27.5 |
| 6 million, 3 million | 21.0 | 17.8 | 32.0 | 31.0 |

The aim was a quarter less for loading, and this is 15 to 21%. Edits gained about what the new policy costs them.

- **Sources are encoded four at a time, without branches.** FSST's library still trains and decodes. Its encoder was
  the largest part of flushing, at 6 to 7% of the profile; ours is 2%, with output within 1% of its size.
- Records are written a column at a time, postings are admitted without a branch on whether their row was kept, and
  changes' columns are copied whole.
- Mentions are sorted as 64-bit keys. This gained little: what the sort saved, gathering mostly spent.

Two things were tried and not kept. Prefetching to the second cache and not the first changed nothing (15.9 against
16.0). Building for `x86-64-v3` gave 15.2, but such a binary does not start on older processors.

Edits of the price alone are no cheaper. They would be if a row's columns could be replaced under the same postings,
but block bounds, inline values and the rule that a seq names one version all rest on rows never changing.
