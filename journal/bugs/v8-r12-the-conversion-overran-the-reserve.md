# R12: The conversion overran the disks' reserve

An independent test of upgrades finished one on disks that had 30% more than their reserve free. Within seconds, every client's writes were refused for want of space.

## The cause

The conversion looked at the disks every five seconds, and had no limit in bytes in between. On a small disk, five seconds of logs and memtables are more than its margin.

## The fix

It looks again before it could have used the room that it saw (`gateway/regroup/disk_pace.rs`). With less than 256 MB to spare, that is after every batch. Batches then begin with one document, at most double,
and are sized to take a quarter of what is left, going by what the last one took.

A limit on the documents' own bytes would have missed what their mapping makes of them in the groups.

The test is `a_conversion_stops_short_of_the_reserve`. On a disk with so little room, a batch waits up to 0.3 s for the nodes' measurements.
