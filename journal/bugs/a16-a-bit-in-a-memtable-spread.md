# A16: a bit that flipped in a memtable spread to every replica

## How it showed

A price changed by one bit in a node's memory. It was served, flushed under a good checksum, and copied to both peers when their disks were replaced
(`testing/reproducers/storage/memtable_bit_flip_spreads.py`).

## The cause

Nothing in a memtable had a checksum.

## The fix

A row's blob gets an XXH3 as it comes in. Each term, keyword, list of postings, count and value of a column gets a byte of parity, which any one flipped bit changes.
Reads and the flush verify them, and a mismatch is damage like a segment's: the replica answers nothing more, and is copied.

## The test

Those in `store/memtable/tests.rs`, such as `a_flipped_blob_is_neither_served_nor_flushed`. They fail with the checks switched off.

## What it cost

Eight bytes for a blob, three for a term and one for a value. Each lookup of a term in a memtable goes through its whole list there, and each checkpoint through the bitmaps of dead rows. The time was not measured.

## Attacked

Flips in a dictionary's slots, in a column's offsets, in the ranks of rows, in frequencies above 254, in earlier counts and in the epochs of deletes were all flushed or served.
Slots and the epochs of deletes now have a bit of parity, which each use verifies. The others are verified at the flush, so they reach no file and no peer. Each has a test that failed without its check.
That costs a count of ones for each slot that is probed, and a pass over those structures at each flush. The time was not measured.

## The rest, and the first half of E17

What only the flush verified could be served until then, and bounds, extents and the caches of searches were never verified. Now each read verifies what it looks at (`segment/checked.rs`):

- Marks of dead rows change while they are read, so each is kept twice in one atomic word. That goes for a memtable's, a segment's, and both of a segment's summaries of them.
- Offsets, the epochs of last deletes, global ordinals and the heads of a dictionary's pages have a bit of parity. A word of ranks must add up to the next.
- Extents, bounds, earlier counts, high frequencies, a term's header, settled deletes, and the caches of terms, columns and live postings have a byte of it.
- The copies of filters have a bit in each word. They belong to no store, so a bad one condemns nothing: its seqs are probed for.

The two tests that were expected to panic pass, and so do new ones beside them and beside most of the caches. Those of the store were seen to fail with the check switched off.
So were those of the filter cache, and of the cache of terms, the global ordinals and the heads (`store/read/tests.rs`).

It costs a comparison for each mark that is read, and a pass over a cached block or superblock each time that it is used. A searched segment's summaries take one byte for each seq, where they took five eighths.
Each row takes a bit more, and each earlier count four bytes. The time was not measured. No format changes.

No checksum can cover pointers, lengths, or a value between its check and its use. That takes memory with ECC.

## Attacked again

A false alarm would take a sound replica down. None was found: each thing changes with its checksum under one lock, or in one atomic word. Three real nodes answered 7,400 searches with filters, facets and sorts beside
2,000 bulks of edits and deletes, through flushes, freezes and a copy, and reported no damage.
