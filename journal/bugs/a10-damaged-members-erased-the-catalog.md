# A10: damaged members erased the catalog

## How it showed

With one bit flipped in each member's log, all three emptied `coordinator/` at their start. The cluster never served again, and `salvage` found no
index (`testing/reproducers/storage/damaged_members_erase_catalog.py`).

## The cause

A member cleared its files as soon as it found damage, before it had heard from any peer.

## The fix

The files stay as they are until recovery has ended with a log from the peers. Meanwhile the member offers as much of its log as it can read, without a ballot.
So it counts as a disk that has forgotten, yet shows that there is a cluster: nobody founds another over it, and with two or three damaged the status points to `salvage`.

`salvage` now reads damaged logs too. It goes past a bad record with another disk's entries, where Raft's rule for matching logs shows them to be of the same history (`consensus/remains.rs`).

## The test

In `consensus`: `damaged_replicas_keep_their_files_until_the_peers_have_a_log_for_them`, which failed before, and `a_log_that_is_damaged_elsewhere_on_each_disk_is_salvaged_whole`.

## What it cost

Nothing in speed, format or protocol. With two or more damaged members the cluster still stops, until a disk is put back or it is salvaged.

## Attacked

The reproducer held. Every other place that removes a node's files was read, which found [the same cause in a replica's log](a10-damaged-logs-were-dropped-in-turn.md).
