# A full disk failed a reindex with a switch

**How it showed.** An independent record of requests saw such a task fail beside a full disk, though tasks are promised to wait out outages.

**The cause.** A disk that is short of room has the change logs dropped. The task could then no longer tell what had changed in the documents that it had copied.

**The fix.** From cluster version 9, it empties the destination and copies again. It gives up if changes are dropped again over 10 minutes after the first time, since its own copy may be what fills the disks.
To keep the changes for it would let a task stop everybody's writes.

**The test.** `a_switch_begins_again_once_full_disks_have_had_its_changes_dropped`.

**What it cost.** Nothing otherwise.

**A first attempt that failed.** It gave the copied documents the version 0 but did not delete them, so it could go round them for ever. [The simulation of upheavals](../testing/tasks-under-upheavals.md) showed a task that never ended.
