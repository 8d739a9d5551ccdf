# B5: A write beside a change from `strict` to `true` could not be found

**How it showed.** It was acknowledged, and its new field was never indexed: `testing/reproducers/mappings/write_beside_strict_to_dynamic_is_unsearchable.py`.

**The cause.** All batches of an epoch are applied by the mapping that it ends with. A batch that came before the change in the same epoch was
admitted under the old rules, by which its gateway had looked for no new fields, and applied under the new, by which the partition trusts that it has.

**The fix.** The leader puts changes of mappings first in an epoch. A batch that was aimed under other rules is then turned away, and aimed
again. Proposals that wait together have no order that a client could know, so this needs no new rule, and holds as soon as the leader is upgraded.

**The tests.** `a_write_beside_a_change_from_strict_to_dynamic_is_refused_or_has_its_field_mapped` fails on `de33e19`.
`a_mapping_changes_before_the_batches_of_its_epoch_are_judged` checks the order without a race. The reproducer holds.

**What it cost.** Such a batch is staged a second time.

## Attacked

On three processes, six writers brought new fields while an inner object went between `strict` and `true`, and while a dynamic template came and went: every acknowledged
field was found, at cluster versions 6 and 7. Two other ways lead to a field that is acknowledged and not found.

- [A mapping that has just grown](b5-a-write-missed-what-its-mapping-had-just-got.md). That is fixed.
- [A partial update of a document with a field that was ignored](b5-a-patch-left-an-ignored-field-unmapped.md). That is fixed too.
