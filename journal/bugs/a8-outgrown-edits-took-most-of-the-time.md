# A8: Edits of outgrown documents took most of the time from other writes

**How it showed.** One client patched four documents of 4 million postings again and again, and another's writes stood still for 60% of the time: `testing/reproducers/overload/outgrown_edits_stop_other_writes.py`.

**The cause.** All writes wait while [such an edit](a8-what-was-accepted-was-later-refused.md#later-fields-that-multiply-a-document) is applied, and the rest after a heavy epoch is 2 s at most. A partition paces only
its own costly writes, and a gateway knows only of its own.

**The fix.** A batch says that it is the second try of a single write, which alone can write such a document. If one holds up another write for over a second, the leader takes no other for three times as long, up to a minute,
and tells the gateway how long. That looks up the request's key, and then waits if half of its time will do, or else gives a 429. Reissues have a count and a turn of their own, so clients cannot keep a regrouping from its end.

**The tests.** `the_time_for_which_an_outgrown_document_has_held_up_writes_is_owed_at_every_gateway` in `testing/sim/tests/fairness.rs`, and `a_second_try_that_has_held_up_a_write_keeps_out_only_those_of_its_sender`. The story fails if nothing is owed. In the reproducer, other writes now stood still for 27% of the time.

**What it cost.** A field in a batch and an answer of the leader, from version 7. Beside other writers, outgrown documents are edited and regrouped at a quarter of the pace. Another client's second try waits too, and so does one after a stall
that had another cause. A new leader forgets what is owed.

**The wait for one edit is open,** as part of [E6](e6-a-bulk-holds-up-other-writes.md): `testing/reproducers/overload/outgrown_edit_holds_up_other_writes.py`. The largest bulk may cost 1,200 million at a partition, and such an edit 4,000 million.
But the lower bound would refuse the patch of `testing/reproducers/writes/multi_fields_make_a_document_unpatchable.py`, which the documents promise.
