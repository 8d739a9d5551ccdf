# E23: Changes of a mapping's rules kept a large bulk out

**How it showed.** While a client replaced an index's dynamic templates many times a second, another's large bulk timed out: `testing/reproducers/overload/changing_rules_starve_a_bulk.py`.

**The cause.** Such a change turns away the batches that were aimed before it, [as it must](b5-write-beside-a-change-of-rules.md), and the new fields that were discovered before it. A large bulk takes longer to be read and
staged again than the rules lasted.

**The fix.** They take turns (`coordinator/server/precedence.rs`). Once a batch or its new fields have been turned away twice, the leader holds back changes of that index's rules until it is in.
It waits for twice as long as the request took to come again, but at first for 1 s at most, then for 4, 16 and 32 s. Other changes, and other indexes, do not wait.

**The tests.** `writes_and_changes_of_their_mappings_rules_take_turns`, a story, failed first. `changes_wait_for_longer_each_time_that_a_batch_has_come_too_late` checks the times.

**What it cost.** A change of rules that closely follows two others waits for the writes that both turned away. Behind a huge bulk, that can outlast its `timeout`. It is no rule of the log, so it holds as soon as the leader is upgraded.

## Attacked

**The first fix made changes time out.** It held them for 2 s after any write had been turned away, until one came from that gateway with as many documents. But a write that a change to `strict` has turned away gets a 400, and
never comes again. In the check of promises (seed 4304, `mishaps`), two changes with `timeout=2s` got a 504 beside single small writes.

Now a request is known by its shares or its fields, nothing waits for its first return, and the wait goes by how long that took. The story `a_write_that_a_change_has_turned_away_for_good_holds_up_no_other_change` failed first.
It costs a large bulk a few more attempts. Many small bulks, bulks of 30,000 documents, and a gateway that was killed again and again had made no change miss its usual timeout of 5 s.
On three processes, with writes of new fields beside changes to and from `strict`, at least 8 of 300 changes had missed a timeout of 2 s. Now the slowest of 1,155 takes 0.07 s, and the reproducer holds.
