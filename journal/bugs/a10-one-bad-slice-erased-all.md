# A10: one bad slice erased all that were staged

## How it showed

It was found by reading, as the cause of A10 in another place. A partition that found its staged slices damaged at a start removed them all. Had two replicas done so after a
power cut, nobody would have had the slices of the last sealed epochs. That damage was not counted either, as in C17.

## The cause

The log of slices could only be read whole.

## The fix

The slices that are intact are written to a new log, and the damage is counted.

## The test

`one_bad_slice_does_not_take_the_others_along` in `replica`.

## What it cost

Nothing.

## Attacked

With a power cut at each step of the repair, all slices were lost at some. Now the new file is synced before the old ones are removed
(`Wal::cut_down`), unless the disk has no room for both. The test has those power cuts, and failed before.
