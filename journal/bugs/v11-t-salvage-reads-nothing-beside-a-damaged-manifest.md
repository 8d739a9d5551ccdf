# A salvage read nothing of a copy whose manifest was damaged

**Who found it.** An independent test of operators' tools, in 13 of 584 salvages of randomly damaged copies.

**How it showed.** With one wrong bit in each of the three manifests, 2,000 of 2,000 documents were lost, though every segment was sound. The salvage said so.

**The cause.** Only the manifest says which segments are in use, which of their rows are dead, and up to which epoch. `Store::salvage` took a damaged one for an empty checkpoint. So it did if the file of dead rows was damaged.

**The fix.** A partition keeps a spare of each, which only a salvage reads. A commit writes them after the manifest and before it removes any file, so a spare names no file that is gone. Opening a store brings them up to date,
so a peer's copy and the stores of earlier releases get theirs too. They are never sent, and an earlier release removes them as it opens the store.

**What was considered.** The segments alone do not say which rows are dead, so deleted documents would come back. To search for the wrong bit by the checksum would mend one bit, and no lost sector.

**The tests.** `a_salvage_of_a_partition_does_without_its_manifest_and_its_file` and `salvage_reads_nothing_of_a_copy_with_a_damaged_manifest.py`. Two older tests need a copy without a checkpoint, and now damage the spare too.

**What it costs.** Two more syncs for each commit of a partition, and its dead rows twice on the disk. A full disk does without the spares. The scrub does not look at them, so a damaged one lasts until it is written again or the node starts.
