# A15: An update kept the old number

**How it showed.** A patch from `1.10` to `1.1`, or from `12345678901234567.01` to `12345678901234567.02`, was answered with `updated` and a new version, but
the document kept the old number and was found only by that (`testing/reproducers/writes/update_keeps_the_old_number.py`).

**The cause.** A merge compared fractions as doubles, and kept the old text of what it took for equal. But sources, keywords and longs go by the text.

**The fix.** From cluster version 7, two numbers are the same only if their texts are. The epoch's head says which rule holds.

**The tests.** `an_update_stores_its_number_even_if_the_old_one_is_the_same_double`, and
`until_the_upgrade_is_finished_numbers_are_compared_as_the_older_build_does`. `a_merge_keeps_the_text_of_what_it_does_not_change` asserted the old rule, and now spells its number alike.

**What it cost.** A rule for applying an epoch, so it holds once the upgrade is finished. A patch from `1.0` to `1.00` makes a new version, where OpenSearch says `noop`.

## Attacked

The change was read, and nothing was found. `a_merge_keeps_the_text_of_what_it_does_not_change` still proves that escapes, spacing and the order of keys change nothing, and what it no longer says of numbers is the bug itself.
