# E23: Changes of a mapping's rules kept a large bulk out

**How it showed.** While a client replaced an index's dynamic templates many times a second, another's large bulk timed out: `tools/reproducers/changing_rules_starve_a_bulk.py`.

**The cause.** Such a change turns away the batches that were aimed before it, [as it must](b5-write-beside-a-change-of-rules.md), and the new fields that were discovered before it. A large bulk takes longer to be read and
staged again than the rules lasted.

**The fix.** They take turns (`coordinator/server/precedence.rs`). Once a batch or its new fields have been turned away, the leader holds back changes of that index's rules until it is in.
It waits for 2 s at most, and for twice as long whenever that was too short, up to 32 s. Other changes, and other indexes, do not wait.

**The tests.** `writes_and_changes_of_their_mappings_rules_take_turns`, a story, failed first. `changes_wait_for_longer_each_time_that_a_batch_has_come_too_late` checks the times.

**What it cost.** A change of rules that closely follows another waits for the writes that the first turned away. Behind a huge bulk, that can outlast its `timeout`. It is no rule of the log, so it holds as soon as the leader is upgraded.

## Attacked

On three processes a client changed the rules up to 11 times a second, with the usual timeout. Beside 16 writers of small bulks no change took over 0.1 s, as at `de33e19`. Beside bulks of 30,000 documents with new fields
the slowest took 2.1 s, and so it did while their gateway was killed again and again. None of 703 timed out. Nothing was changed.
