# E8: feeds that were large never arrived, and stopped all writes

**How it showed.** With 32 groups to a partition, one bulk of 99 MB made 1.17 GB of feeds for a relay. The reply could not be sent, and no write was acknowledged again
(`testing/reproducers/overload/feed_over_a_gibibyte.py`). Far smaller feeds did the same on a slow link, in the simulation.

**The cause.** There were two limits that refused what an epoch's budget had allowed.

- A frame, and a record of a log, could have 1 GiB. A byte of a feed costs at least 4, and an epoch may cost 9,900 million in all: 5,000 for its first batch, 2,000 for the others and 2,880 of reserves.
- A relay gave up a pull after 2 s, and began the next from nothing. So feeds that took longer than that to arrive never did.

**The fix.** Frames and records may have 3 GiB, which is more than those 2.5 GB. Each pull that a relay gives up doubles the time for the next, up to 256 s.

The coordinator's snapshot and catalog do not come near. By reading, its keys take at most 176 MB, and since [D1](d1-mappings-stopped-the-cluster.md) mappings and templates take some 50 MB.

**The tests.** `a_reply_of_over_a_gibibyte_arrives` and `a_log_takes_a_record_of_over_a_gibibyte`, in `platform`, and `a_relay_gets_feeds_that_take_seconds_to_arrive`, in `testing/sim/tests/relays.rs`. All failed first.
The reproducer holds.

**What it cost.** After a long stall, a relay may be as long again in turning to an earlier epoch, which its group then has from a peer. The layouts are the same, but a node of version 6
refuses a frame of over 1 GiB, as before, so such an epoch waits until two replicas of each set have been upgraded. Such an epoch needs several times its size in memory.

## Attacked

A reply that was ready at once, as feeds are when they are asked for again, was encoded by its connection's task, which answered no pings meanwhile. A gibibyte took some 2 s on a busy machine, and
after 3 s the caller gives the connection up, each time. A reply of over 16 MB is now encoded by a task of its own, after a first try that copies at most that much.
The test is `a_connection_goes_on_while_a_huge_reply_is_encoded`, in `crates/platform/tests/real.rs`, which failed first.

By reading, the previous build checks a record's length only as it appends, so it can read a log with a longer one. The two tests of over a gibibyte take 2.1 and 2.4 GB at their peaks, and are in programs that run one after the other.
