# Bounding what an epoch costs

> **In short.** Each write's work is counted in the same way on every replica, and an item that its request cannot pay for fails. So no epoch can be too
> large to apply.
>
> **Since then.** A third of the reserve [is shared equally](an-attack-by-hand.md#holes-that-were-known) among an epoch's requests.

## The problem

A review sent 3,000 patches of one 880 KB document, in a bulk of 139 KB. Each patch makes a whole new version, with all of its values
for each group, so the feed outgrew a frame and the cluster stopped for good. With a document of 1 MB and 20,000 patches, all three
replicas ran out of memory at every start. Every limit was on what a request *is*. Reading the code for siblings found more that multiplies:

- One text with 1,000 multi-fields is analyzed 1,000 times, and each value in a `flat_object` repeats a key of up to 255 bytes.
- Each key of a document is compared with every field of the mapping, and a merge passes over a value once for each level above it.
- A group's changes have a place for every row in every column, so one wide document makes a million empty ones dear.
- An update that changes nothing still reads its document, and with `_source` keeps a copy.
- Nothing limited how many batches, from how many gateways, went into one epoch.

## Options

Only the last was built. The others fail by argument.

| Option | Why not |
| --- | --- |
| Refuse at the gateway | It does not know how large the documents are, and asking first would add a round trip to every edit. |
| Stop by the clock, or by the memory in use | Replicas would fail different items. |
| Carry the rest over to the next epoch | A bulk must have one epoch. |
| Keep only the last of many versions of one id | It cures that one script. Distinct large documents, and the work of each merge, remain. |
| One budget for the epoch, first come first served | One request would fail everybody's writes after it. |
| Equal shares of it | Among 2,000 ordinary edits, nobody could patch a large document. |
| **An allowance for each request, and a shared reserve** | Chosen. |

## How it works

[The manual](../../docs/overload.md#what-one-epoch-may-cost) has the amounts. The decisions behind them:

- **One unit for work, memory and output.** A byte of source is priced for the copies that are held of it, and a term for the time that
  its posting takes. The prices are estimates, and the table below is their check.
- **The allowance grows with the request.** A fixed one that fits 100 MB would let a bulk of 50 KB take gigabytes.
- **The gateway names the amounts, and they go through the log.** So a cluster of small nodes gets small budgets, and yet replicas
  with different `--memory` agree. The coordinator's leader adds them up, and leaves for the next epoch what does not fit.
- **A row remembers what it cost.** An edit is thus refused before its document is read. Otherwise a thousand refused patches of 16 MB
  would still take seconds. No document may cost so much that it could not be replaced or deleted.
- **An item is paid for before anything changes,** since changes cannot be taken back. So output is priced from the analysis, not measured.
- **Once an item is refused, so are its request's later ones** at that partition. Sending those again keeps each document's writes in order.
- **A small record is first tried on the worker, with little patience.** If it turns out to be dear, it is begun again on a thread of its own.

**The first version let a bulk draw on the reserve of each partition in full.** That was wrong where four partitions share a node. The fuzzer of
multiplying requests then passed a `--memory` of 1G and stood the watermark for 2 s, with bulks of patches and with multi-fields. Now a bulk's
draw is divided among its partitions and shrinks with memory, and only a write that comes alone gets all of it.

## What it comes to

Three nodes on one machine of 32 cores, which other work kept at a load of about 45. Another client wrote a small document again and again.
Each row is one run.

| One bulk | Items applied at 8G | The other's slowest write | Items applied at 1G | The other's slowest write |
| --- | --- | --- | --- | --- |
| 99 MB of new listings | All 256,875 | 1.12 s | | |
| The same again, replacing them | All | 0.92 s | | |
| 100,000 new prices | All | 1.20 s | | |
| 99 MB of documents of 90 bytes | All 923,201 | 0.91 s | | |
| 50,000 patches of documents of 1 MB | 124 | 0.23 s | 74 | 0.08 s |
| The same, of 20,000 words | 128 | 0.16 s | 78 | 0.08 s |
| The same, of 800 tags | 1,083 | 0.27 s | 671 | 0.16 s |
| The same, of 45,000 numbers | 75 | 0.57 s | 45 | 0.46 s |
| 25,000 titles with 100 multi-fields | 1,765 | 0.81 s | 1,365 | 0.55 s |

No node of 1G was seen above 650 MB. **The budget bounds work and not time.** In an earlier run, with builds and other clusters beside it, the first row
took 1.9 s and the fourth 9 s. Honest bulks of 100 MB set the ceiling, and cannot be made quicker by refusing anything.

Metering costs an edit 1.9% more instructions (189,800 against 186,300) and a new listing 1.1%. That is `edit_cost 50000 100000` less `edit_cost 50000 1`
under Cachegrind, on `fd6391d` and its parent, built with `rustix/use-libc-auxv`. About a twelfth of the count is the making of the workload.

## Patterns

An update's `_source` filter ran while its epoch was applied. Now the partition returns the whole source, which is paid for, and the gateway filters it.

The matcher was linear for one path, but paid for the whole pattern at every key, and built each key's whole path. Now it carries its state down the
document. Plain patterns are a sorted list that each key narrows. Those with stars run together as one Shift-And automaton, in which a run of stars is
one bit. Compiling a regular expression would cost more than a fetch does. With at most 2 KB of starred patterns, a byte of a key takes about 32 steps at most.
Filtering a listing for three plain names took 413 to 635 ns before and 532 to 567 ns after, in two noisy runs of `cargo bench -p epochal-source`.

Patterns for indexes, aliases, templates, `stored_fields` and `filter_path` shared another matcher, which read the whole pattern for each name. They are now cut
at their stars once, and then cost only the length of the name.
