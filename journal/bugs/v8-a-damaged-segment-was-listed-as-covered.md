# A damaged segment was listed as covered

**How it showed.** [An earlier fix](v8-s5-a-hole-in-the-log-harmed-other-epochs.md) left it. The epochs behind a damaged segment were listed, and their restore failed.

**The cause.** The listing read only the ends of each series of segments.

**The fix.** `_continuous` and the choice of a restore's snapshot now read each of a stream's last 4,000 segments. With the default interval, that is all that the last epoch needs.
To read a week's 600,000 would take S3 over ten minutes, and would still say nothing of the documents' objects. So older damage shows only in a restore, which fails, as the manual says.

**The test.** `no_epoch_behind_any_damaged_segment_is_listed` failed before.

**The cost.** Up to 4,000 small reads of each stream for such a request, 16 at a time. At 20 ms each, that would be five seconds.
