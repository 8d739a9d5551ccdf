# T: An import stored the actions of a `_bulk` file as documents

**How it showed.** Found by a tester of clients and of switching, with `testing/reproducers/import/import_stores_bulk_actions.py`. Where the actions had a `routing` or a `version`, ten documents became twenty with made-up ids, and the command exited with 0.

**The cause.** It means to refuse such a file, but knew an action only if all its keys began with `_`.

**The fix.** It knows the other options of an action too.

**The test.** `an_action_of_a_bulk_is_known_whatever_its_options` failed without the fix. The script holds.

**What it cost.** A document that is nothing but, say, `{"update": {"version": 2}}` must be wrapped in `_source`, or have an `_id`.

## Attacked

A row of CSV whose only filled column is `update.version` is taken for an action, and stops the import with that message. [That is fixed](e36-a-second-import-cut-a-fraction-off.md). Nothing else was run.
