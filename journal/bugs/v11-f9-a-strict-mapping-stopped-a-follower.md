# A strict mapping stopped a follower for good

**Who found it.** An independent test of followers.

**How it showed.** An index became `strict` within a second of a write with an ignored field. No promotion ended.

**The cause.** The follower replayed the write under the later rule.

**The fix.** [An earlier entry](v10-a-strict-mapping-stopped-a-follower.md) has it. It changes no format, so it also holds at version 10.

**The tests.** `strict_mapping_stops_a_follower_for_good.py`, and those of that entry.

**What it costs.** Nothing.
