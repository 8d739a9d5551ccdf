# `index_prefixes` that were added later spoiled every restore

**Who found it.** An independent test of backups.

**How it showed.** An index of 10,000 fields got the option on one text. Its snapshots said `SUCCESS`, and none could be restored.

**The cause.** A change of mapping was read as if each field were new. So it made a field for the prefixes, counted it, and only then dropped it.

**The fix.** A change makes no such field for a text or a search box that the index has without one.

**The test.** `index_prefixes_added_later_spoil_every_restore.py`.

**What it cost.** Nothing.
