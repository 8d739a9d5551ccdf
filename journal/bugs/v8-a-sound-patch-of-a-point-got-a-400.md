# A sound patch of a point got a 400

**How it showed.** An independent test of clients changed one coordinate of a `geo_point`, in a patch that also brought a field: `sound_patch_of_a_point_gets_a_400.py`.

**The cause.** The rehearsal merged the patch into `{}` in place of the stored source, and refused it for the fault of that.

**The fix.** [The source is always read](v8-m10-a-rehearsal-was-trusted.md) for an update that is rehearsed, also before an upgrade is finished.

**The test.** `a_patch_that_brings_a_field_is_judged_together_with_its_document`.

**What it cost.** That read.
