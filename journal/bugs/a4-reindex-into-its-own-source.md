# A4: `_reindex` wrote into its own source

**How it showed.** With an alias or a wildcard on either side, it put old versions over acknowledged edits and brought deleted documents
back: `testing/reproducers/reindex/reindex_into_its_own_source.py`. So did a destination's alias that was switched to the source midway.

**The cause.** Source and destination were compared as they were spelt, and the destination's name was looked up for each batch.

**The fix.** The destination is looked up once, and created if it is missing and there is something to copy. Its number is compared
with those of the sources at the pinned epoch, and every write is bound to it, as in [A1](a1-by-query-wrote-into-another-index.md).

**The tests.** `a_copy_into_its_own_source_is_refused_however_that_is_named` and
`a_copy_keeps_its_destination_when_that_alias_is_switched_to_the_source` fail on `de33e19`. The reproducer holds.

**What it cost.** Two more reads at the start. A copy no longer follows an alias that moves, and ends if its destination is deleted.

## Attacked

On three processes: an alias of two indexes on either side, `_all`, lists with wildcards and exclusions, a wildcard that takes in the destination from the second time on, an empty source, and
destinations that are patterns. Each copy into a source was refused, and the others were made. Sources kept their text, with a `_source` filter too. Nothing was found.
