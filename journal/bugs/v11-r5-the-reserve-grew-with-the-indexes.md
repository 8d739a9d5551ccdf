# Finishing an upgrade stopped all writes on a half-empty disk

**Who found it.** An independent test of upgrades.

**How it showed.** Six indexes of 70 MB took under half of a disk. From version 10 the reserve was more than the rest.

**The cause.** Each swept table added the room for all of its store's jobs, and its largest segment's lists.

**The fix.** That room counts once, with the two largest such lists, since a store merges in two lanes. The sum is never more than version 9 would have reserved, so no upgrade raises it.

**The test.** `finishing_the_upgrade_doubles_the_reserve.py`, and `large_tables_share_the_room_for_their_merges`.

**What it cost.** A sweep may have to wait for room somewhat sooner. No job begins without it.
