# E20: Each hand-over had a batch send all of its slices again

## How it showed

In the check of promises, a bulk on a slow link took 17.9 s of its 30 while replicas moved. In the simulation, a bulk of 20 MB left its gateway eleven times, for four nodes.

## The cause

A batch's stagers count only by a roster that is no older than the last hand-over of any partition. So the gateway began again each time, and the new copies queued behind those that were still on their way.
Each replica also charged its throttle again for a slice that it held, and could say that it had no room for it.

## The fix

A batch remembers the large slices that it has sent (`Uploads`, in `gateway/write/staging.rs`). When it has to be staged anew, it waits for such a copy to arrive, and then sends only its name, as a `Restage`.
The replica stages what it holds as if it had just come, but without the throttle. If it holds nothing, the slice is sent again.

Keeping the earlier answer would have needed no new request. But a gateway may miss rosters, and meanwhile a node may give a partition away, delete its slices, and get it back.

## The test

`a_bulk_is_sent_once_to_each_node_however_many_replicas_are_handed_over` in `testing/sim/tests/fairness.rs`, which counted the eleven copies without the fix.

## What it cost

A new request, which is not sent before cluster version 7. Until then slices are sent again as before.

## Attacked

No way was found to have a batch sealed that is not on a majority's disks. A `Restage` is answered by the present incarnation, only for a slice that it holds, and only after a sync. A new slicing has a new id.
`no_write_of_a_flood_is_applied_twice_or_after_it_was_refused` restaged 99 slices while nodes restarted. Two other things were wrong, each shown by a test in `partition/staging.rs`.

- **Every copy of a held slice was written to the disk again,** now with no throttle, and with no room kept for it. A replica that is catching up is sent a copy every 200 ms for as long as the batch lacks its majority, and that could have filled its disk.
  A copy now only waits for the original's sync: `a_slice_that_comes_again_is_written_once_and_answered_only_when_it_is_on_disk`.
- **A slice that had been spoilt in memory was restaged with a new checksum,** which hid the damage from the check of A16. It is now verified, and sent again if it is spoilt: `a_slice_that_was_spoilt_in_memory_is_not_staged_anew`.
