# D8: A bulk that wrote one id many times took time by the square of that

## How it showed

`testing/reproducers/overload/costly_bulks_stop_other_writes.py` failed in one of two runs on a release build. Even its control, whose bulks are 60,000 deletes of one id, kept a bystander's write waiting for 3 s.

## The cause

A memtable verifies all of a term's list each time that it is opened, and an id's list has a posting for each of its recent versions. Each item looked its id up, and nobody paid for that.
It was half of all the CPU in the control. One epoch of 100,000 deletes took 0.08 s, and the fourth like it took 9.4 s.

## The fix

A snapshot remembers what it has found at the end of each long list (`store/read/lookup.rs`). That serves applying, the glance at a slice, repartitioning and `_mget` alike.

## The test

`writing_one_id_many_times_takes_no_longer_once_it_has_many_versions` in `crates/replica/tests/budget.rs` gave the times above without the fix.
The reproducer was run once with it, and held. Beside the control's bulks the slowest write took 0.1 s.

## What it cost

Nothing that was measured. No price has changed.

## Attacked

By reading only, for A16. A list is verified before its end is remembered, and only for one snapshot. What is remembered is a seq, whose row is looked up anew each time.
