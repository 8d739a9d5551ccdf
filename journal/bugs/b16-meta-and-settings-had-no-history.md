# B16: `_meta` and settings had no history

**How it showed.** `GET _mapping` showed the new `_meta` of a change without its fields, a later read could show the older value again, and a backup had the settings of no epoch
(`testing/reproducers/mappings/mapping_is_read_half_changed.py`, `testing/reproducers/mappings/mapping_shows_an_unconfirmed_epoch.py`, `testing/reproducers/mappings/guess_shows_an_older_mapping.py`).

**The cause.** A read takes its index from a catalog that is as new as the last sealed epoch, and wound back only the fields and objects.

**The fix.** When `_meta`, a setting, `dynamic`, `dynamic_templates` or `analysis` changes, the catalog keeps what there was, for as long as an epoch that had it can be read
(`coordinator/catalog/rules.rs`). Every read gets those of its epoch. Index templates were shown as soon as they were sealed too. They still have no history, but a listing waits until their last change is confirmed.

**The tests.** `an_epoch_keeps_its_meta_its_rules_and_its_settings` and `a_template_is_not_shown_before_its_epoch_is_confirmed`, which failed without the fix, and `former_rules_are_kept_for_just_the_epochs_that_can_be_read`.

**What it cost.** Two fields of the catalog, from version 7 on: a change that is made before the upgrade is finished has no history. What is kept may weigh 16 MB, beyond which further changes get a 429.
While writes are stalled behind a change of the templates, those cannot be listed.

## Attacked

Each part of a `Schema` was compared with what is wound back, and none is missing. For half a minute four clients changed and changed back indexes, `_meta`, settings, aliases and templates, while each node
in turn was frozen or killed. After each of eight rounds, all gateways showed the same definitions, though they are sent only what has changed.
