# A wide template of 0.9 spoiled every backup

**Who found it.** An independent test of upgrades.

**How it showed.** With 990 fields, 30 of them search boxes, the template could not be restored, and no index could be made of it.

**The cause.** It was read by the newest rules, under which each box takes one more field.

**The fix.** A template that the newest rules refuse is read by each of the earlier ones. A backup also records the rules of version 11, and an older template is never restored under those.
We would rather have gone by a recorded version alone. But 0.10 saved its own rules as those of version 8, so its backups do not say.

**The test.** `old_wide_template_spoils_every_backup.py`.

**What it cost.** A template that does not fit is read a few times more. An index that is made of it has the earlier rules.
