# K10: A restore dropped write blocks

A review of the manual found that a restored index had no write block. So an index that had been retired by a switch took writes again.

## The cause

An index cannot be filled under a block, so backups left blocks out.

## The fix

They are saved beside the definition, and given last. So the definition can still be used to make an index by hand, and older builds still read the backup. Backups of earlier releases have no blocks to give.

The test is `an_index_is_restored_with_its_write_blocks`. Whoever wants to write to such an index must now lift its block.
