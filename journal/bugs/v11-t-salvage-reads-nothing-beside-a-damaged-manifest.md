# A salvage reads nothing of a copy whose manifest is damaged

This bug is open. An independent test of operators' tools found it, in 13 of 584 salvages of randomly damaged copies.

One wrong bit in a store's manifest makes `Store::salvage` take it for an empty checkpoint, so the copy's sound segments are ignored. With all three manifests damaged, 2,000 of 2,000 documents were lost. The salvage says so, and changes nothing in the old directories.

Only the manifest says which segments are in use and up to which epoch, so a cure has to learn that from the segments or from a second copy of the manifest. None has been tried. `salvage_reads_nothing_of_a_copy_with_a_damaged_manifest.py` is expected to fail.
