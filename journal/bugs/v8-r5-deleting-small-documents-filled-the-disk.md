# R5: Deleting small documents filled the disk

An independent test of full disks kept a few files of 250 kB among many tiny notes, and deleted the notes near the reserve. The next merge filled the disk, the node failed, and after reopening it began the same merge again.

## The cause

The share of dead rows stood for the share of dead bytes. With 96% of the rows dead, a merge was taken to write 4% of its sources, and wrote nearly all. Nothing held a merge to the room that it had claimed.

## The fix

- **Garbage is counted in bytes.** As a segment is opened, up to 2,048 of its bytes are traced to the rows whose blobs, values, keywords or postings they are (`segment/weights.rs`).
- **A merge asks before each buffer that it writes** (`store/maintain/room.rs`). Beyond its claim it claims more, and if the disk cannot spare that, it removes its files and waits. Its sources remember how far it got,
  so it is not begun again until there is more room. This also covers merges that outgrow a right estimate, as when segments with different columns are joined.

Adding up the lengths of dead blobs would have been exact for partitions, but says nothing of a group's postings, and costs a read for every delete. A size stored with each row would have needed a new format, and left old segments as they were.

The tests are `killing_many_small_rows_starts_no_merge_that_fills_the_disk`, with five kinds of large row, and `a_merge_that_outgrows_the_disk_is_given_up_until_there_is_room`.

The cost is up to 8 KB of memory for each segment, and 2,048 bisections when one is opened or written.
