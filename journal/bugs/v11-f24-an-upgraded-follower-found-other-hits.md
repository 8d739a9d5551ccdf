# An upgraded follower found other hits than its source

**Who found it.** An independent test of the operator's tools.

**How it showed.** A follower at cluster version 11 found `tab` in a text with `index_prefixes`, and its source at version 10 did not, at the same epoch.

**The cause.** What a search means went by the follower's own version.

**The fix.** A segment names its source's version, and a sync point is searched by that. Only the choice of a `knn`'s candidates goes by the follower's own, since it files its vectors itself.

**The test.** `upgraded_follower_finds_other_hits_than_its_source.py`.

**What it cost.** A field in a segment, and one in the catalog. Answers change at the promotion, as they would at an upgrade.
