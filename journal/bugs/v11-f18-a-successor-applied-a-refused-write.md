# F18: A successor applied a write that its source had finally refused

An independent test of followers had sixty clients' scripts add fields to two documents. A keyed update that was unforeseen four times got a final 409, which the source repeated to a retry. After a planned promotion, the successor applied it.

**The cause.** [The cure of F7](v11-f7-a-refused-write-by-a-query-was-called-applied.md#a-write-that-had-no-room) keeps the key of a try from followers if its failure calls for another try. The partitions were not told that the fourth is not repeated, so none of the four keys passed.
The model had the same mistake: it took a write whose every try had failed for undecided.

**The fix.** The model now has final refusals. An `Attempt` names the earliest kind of try that can follow it. The fourth is still fruitless if it has no room, since a second try then follows.

The refusals of `forgo_last_try` were sent as a first try too. By reading, they could not pass for fruitless, but only because the error of an outgrown document is of another kind. They are now `Try::Forgone`, which has no `Attempt`.

**The tests.** `write_that_was_finally_refused_is_applied_by_a_successor.py`, and `a_try_is_fruitless_only_if_another_follows_its_failure`, which alone covers `Try::Forgone`.

**What it costs.** Nothing: an enum of one byte replaces a flag.
