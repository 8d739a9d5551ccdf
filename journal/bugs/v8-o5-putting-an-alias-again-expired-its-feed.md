# O5: Putting an alias again expired its feed

An independent test of the operator's tools put an unchanged alias again. Some seconds later, `_changes?after=EPOCH` got a 410 for it.

## The cause

[The check of the name](v8-j5-changes-of-another-index.md) went by the alias's link, which is replaced by each put and then forgotten.

## The fix

From cluster version 9, a link remembers since when its index has had the name without a break.

The test is `an_alias_that_is_put_again_keeps_its_feed_unless_it_was_gone_in_between`. Such a link takes a few bytes more.
