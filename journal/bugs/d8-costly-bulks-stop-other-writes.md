# D8: Costly bulks stopped other clients' writes

## How it showed

Sixteen bulks of 1.5 MB gave most of a bystander's writes a 504: `testing/reproducers/overload/costly_bulks_stop_other_writes.py`. The check of promises saw it as
`available` under `costly-bulks`.

## The cause

The sealer bounded the epochs under way by their number, six, and always took an epoch's first batch, whatever that might cost. A write waits for all that was sealed before it.

There was a second way to the same end. A request of a few kilobytes has hardly any allowance, but may spend most of its epoch's reserve, and so could six epochs in a row.

## The fix

- **The sealer bounds the allowance that is under way** (`coordinator/server/backlog.rs`). Batches of *heavy* requests wait, oldest first, and light proposals pass them, as does one
  bulk of middling size at a time. If a heavy epoch has kept others waiting, the next waits about as long again, so that requests of many steps get on. The bound is fixed and not learnt, since
  cheap bulks would teach it to let costly ones in. A heavy request never shares a batch.
- **A gateway foresees what a mapping makes costly** (`gateway/write/rehearsal.rs`). Under a mapping that could multiply work, it analyses the beginning of each request. If that
  costs far more than its bytes are allowed, the request's draw on the reserve counts as heavy.
- **What nobody foresaw** is paced afterwards by the partitions, [as for D9](d9-tiny-patches-stop-other-writes.md). Until they have seen it, it can fill three epochs, where it could fill six.
- **Large slices that wait for their epoch leave room for small ones** in a partition's staging. They may now wait for long, and would otherwise shut it.

No request is refused an item that it could pay for before. A write still waits for one bulk, which is [E6](e6-a-bulk-holds-up-other-writes.md).

## The test

In `testing/sim/tests/fairness.rs`: `a_small_write_waits_for_only_one_of_many_heavy_bulks`, where it waited for all four before, and `small_documents_that_their_mapping_makes_costly_take_turns`.
`large_slices_that_wait_for_their_epoch_leave_room_for_small_ones` is in `staging.rs`.

The reproducer was run twice, with all three nodes on four cores of a busy machine. **It held once and failed once.** In the first run, each of the bystander's 318 writes got a 200, the slowest in 3.6 s. Of each 16 costly bulks, 11 were applied and 5 got a 429.
The second was of a later build. There 22 of 307 writes beside costly bulks got a 504, and even the control's cheap bulks kept a write for 2.9 s, where they had for 1.7. Two more runs, of a release build, also held once and failed once.
The cause was [another bug](d8-one-id-many-times-took-quadratic-time.md), which added seconds to each bulk. With that fixed it held, and the slowest write took 3.9 s. That is the wait for one costly bulk, E6.

The check of promises, with seed 4205 and `--speculate`, still had 6 requests fail under `costly-bulks`, where it had 25 to 32. Each had a `timeout` of 2 s, and one bulk's epoch took that long: E6 again.

## What it cost

No format or message has changed. The throughput of a load was not measured, but must be lower where large bulks overlapped: some 27,000 listings may be under way at once, or one bulk, in a cluster of any size.
Beside other writers, bulks that take over 200 ms get about half of the time. Where an epoch takes more than three pauses to reach the watermark, an edit waits longer for its own.
An index with analyzers of its own, a `flat_object`, three multi-fields on one field or over 256 fields has up to 20 ms of each request analysed once more.

## Attacked

With the ordinary loads that are listed [for D9](d9-tiny-patches-stop-other-writes.md#attacked), which found nothing here. By reading only: a heavy bulk that waits for over 30 s gets a 504 though it was not applied.
The contract allows that, and its gateway cannot tell, since an unanswered copy of the proposal might have been sealed and forgotten. A retry with its key is safe.

**Each part of the fix was taken out again.** Without the sealer's bound both stories fail, without the gateway's rehearsal the second does, and without the room for small slices the test in `staging.rs` does.
