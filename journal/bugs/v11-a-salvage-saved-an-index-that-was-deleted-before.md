# A salvage saved an index that had been deleted before its epoch

**Who found it.** An independent test of the operator's tools.

**How it showed.** It was called "deleted later", and the manual's `_reindex` then undid 100 acknowledged deletes.

**The cause.** A deleted index was passed over only by a partition that had the very last epoch.

**The fix.** It is passed over by any that has the epoch of its deletion.

**The test.** `salvage_brings_back_what_was_deleted_before_its_epoch.py`.

**What it cost.** Nothing.
