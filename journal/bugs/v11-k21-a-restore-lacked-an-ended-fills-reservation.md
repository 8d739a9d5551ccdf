# A restored index lacked the reservation of a fill that had ended

**Who found it.** A reading of the code, [after an earlier fix](v8-two-things-that-a-restore-does-not-keep.md).

**How it showed.** It had only been suspected. On real processes, an epoch within a short fill was restored without its reserved alias, so a write by that name made an index. A backup that was pinned during the fill lacked the name too.

**The cause.** The end of a fill forgot its names, also for earlier epochs that could still be read, and the coordinator's history never had them.

**The fix.** From cluster version 11, a fill remembers each name that it releases, with the epoch, for as long as the catalog keeps the fill. Each former index of the history has its reserved names, and a change of those alone makes a revision.

**The test.** `restored_epoch_lacks_a_short_fills_reservation.py`, which fails in both ways without the fix.

**What it cost.** Two fields of version 11. What was saved before it stays as it is.
