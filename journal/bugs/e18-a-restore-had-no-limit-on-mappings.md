# E18: A request that said it was restoring had no limit on mappings

**How it showed.** Some 320 indexes of half a megabyte, each made with `Epochal-Restoring: true`, took a node of 1G to 1,074 MB.

**The cause.** The header waives the limits on weight, so that what version 6 accepted can be restored. Nothing took their place.

**The fix.** A gateway takes such definitions one at a time, and refuses one that would bring all mappings and templates to over a sixteenth of its `--memory`, or 512 MB. The 400 names `--memory`.
Even at 768M that is more than the ordinary limits allow, so only a backup of version 6 can meet it, and larger nodes restore that.

**The test.** `a_restore_is_held_to_what_the_nodes_have_memory_for`, which failed before.

**What it cost.** One more round for each restored definition. Several gateways can each pass the limit by one definition. The limit on automata is still waived: their cache is bounded, so an excess costs time and not memory.

## Attacked

- **The limit refused what the same cluster had accepted.** After a restore that came near it, any client could still add 16 MB of templates and 6 MB of small mappings, and then the next backup would not fit. It now leaves out
  that room (`Catalog::weight_to_restore`), so later growth does not count against it. The most that a cluster can come to hold is the same.
- **What was repeated counted twice:** a template that replaced itself, and a mapping that was sent again to be added to. Only growth counts now. The test above was extended for both, and failed before at its first template.
- **`_meta`, dynamic templates and settings weighed nothing in a change.** One request gave 60 KB to each index of an alias, past this limit and that on one proposal.
  `dynamic_templates_weigh_for_each_index_that_is_given_them` failed before.

## What version 6 could hold

**How it showed.** A backup with 52 MB of mappings was refused by nodes of 768M (`testing/reproducers/backups/heavy_backup_needs_larger_nodes.py`).

**The cause.** Nodes kept needless copies of the catalog. And the limit went by weight, though a field with a long name takes much less memory for its weight than one with a short name.

**The fix.** Three copies are gone: the entries that the coordinator's log keeps behind a snapshot are bounded by bytes, a member lets go of the image that it started from, and a saved value is wrapped in place.
Names and other text now count for two thirds (`Schema::weight_in_memory`). So 768M restores 69 MB of the longest names, where it took 48.

This is the most that any node of 768M took, while indexes of 990 fields were made or when all three were then restarted. They were release builds, and each was run once.

| Names | Weight | `de33e19` | Now |
| --- | --- | --- | --- |
| 250 bytes | 12 MB | 483 MB | |
| | 25 MB | **919 MB** | |
| | 38 MB | **1,407 MB** | |
| | 44 MB | | 456 MB |
| | 66 MB | | 587 MB |
| | 88 MB, with text counted half, which was not kept | | **877 MB** |
| 3 bytes | 5 MB | 576 MB | |
| | 7 MB | **815 MB** | |
| | 45 MB | | 579 MB, before the copies went |

So whatever version 6 held within its `--memory` restores into nodes of the same size, with room for over twice as much. A cluster that was far past its `--memory` needs that flag to be raised, since to take its backup
would be [D1](d1-mappings-stopped-the-cluster.md) again. The bound of 512 MB stays: D1 shows that three nodes of version 6 stopped for good at 130 MB. A single node of `serve` was not measured.

**The test.** `a_restore_is_held_to_what_the_nodes_have_memory_for` now makes 128 wide indexes. The build before refused the 94th.
It once failed on a busy machine. Its point in time was of an index that it then deleted, which ends it, so the deleted mappings counted only for the horizon's six seconds.
With a pause of ten seconds after the deletions it failed too. It now pins an index that stays, and passed with that pause.

**What it cost.** A member that is over 16 MB of commands behind at a snapshot is sent the snapshot, where 256 entries of any size were kept for it.

## Attacked again

These had a debug build and nodes of 768M, and were each run once.

- **What had been deleted did not count.** After a restore up to the limit, an `admin` key could delete it all and restore as much again, while the catalog still kept the first. A restart then took a node to 813 MB,
  and with a point in time open there was no end to it. What is kept beyond the usual 16 MB now counts, and gets a 429, which `epochal restore` sends again. The test above was extended, and failed before.
- **The limit leaves little to spare.** With the longest names up to it, a restart of all three took 668 MB. With 100 wide templates and 1,000 small indexes more, it took 730 MB.
