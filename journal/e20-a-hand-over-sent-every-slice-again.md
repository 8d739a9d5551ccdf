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

`a_bulk_is_sent_once_to_each_node_however_many_replicas_are_handed_over` in `crates/sim/tests/fairness.rs`, which counted the eleven copies without the fix.

## What it cost

A new request, which is not sent before cluster version 7. Until then slices are sent again as before. A replica still writes the slice to its disk again at each hand-over.
