# A forced promotion never ended beside damage

**Who found it.** It was a documented limit.

**How it showed.** With the source gone and a file of changes or of a snapshot damaged, the follower stayed `PROMOTING`.

**The cause.** It changed its definitions, took the source's keys and began to write before it had read a round's files. Its indexes were then no epoch of the source, and nothing led back.

**The fix.** There are three parts, and `testing/spec/src/promotion.rs` has the rule.

- A round's files are read and checked first, and it ends before a segment that has a damaged one. So damage usually meets the follower at a sync point, where it is promoted at once.
- Within a load, or a round that was taken over or is too large to hold, the last sync point is still pinned. The follower takes a snapshot of it and loads that (`follow/fallback.rs`).
- Keys are taken after a round's last write, since none can be taken back.

To undo the round's writes was weighed, and not built. It would also have to bring back deleted indexes and shrink mappings, and does nothing for a load.

**The test.** `a_forced_promotion_falls_back_to_the_last_whole_sync_point`.

**What it cost.** The slow way takes a snapshot and a load, and needs cluster version 11. One case still waits, with its reason: a round has over 512 KB of keys, and one of their files is damaged after all were checked and some were taken.
