# A follower and a fenced source gave old definitions without a mark

**Who found it.** An independent test of followers.

**How it showed.** Stored scripts, pipelines and templates were answered with a plain 200 or 404. The tour of all endpoints then showed the same of the 404s of `_stats`, `_codebooks`, a scroll and a point in time.

**The cause.** The first three read the latest catalog, and not through a `Reader`. The others took a read's failure out of its `Read`, which had the mark.

**The fix.** They are reads like any other, and take a `min_epoch`. A failure keeps the mark of its read.

**The tests.** `fenced_source_gives_old_scripts_and_templates_without_a_mark.py`, and `some_endpoint_forgets_that_its_cluster_is_superseded.py`, which makes the tour at both.

**What it costs.** These reads wait their turn, as that of a mapping does.
