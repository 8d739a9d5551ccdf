# A salvage matched rows by seqs that had shifted

**How it showed.** An independent test of the operator's tools emptied the manifest of one copy and zeroed a page of another. `salvage` lost a few documents that one directory alone gave. With heavy damage it wrote some ids twice.
Random damage to the images of a real cluster repeated both, in 10 and in 11 of 400 cases. With refused writes in the log, it also vouched for an epoch from which a document was missing.

**The cause.** Where the best copy could not read some seqs, the first other copy that could had the last word on them. But a replay that passes over one write gives lower seqs to the rest of that epoch.
So it had other documents at those seqs, or none. [Each earlier fix](v8-a-second-damaged-copy-made-a-salvage-lose-documents.md) had only changed which copy was asked first, or had looked up some documents by their ids.

**The fix.** All rows are now matched by their ids (`crates/replica/src/partition/patchwork.rs`). The one wins that is known to have been current for longest, unless a later checkpoint shows that its document was deleted.
None of the 400 cases loses or repeats a document now.

**What failed.** Without the groups' logs, a replay that lacked a document applied writes that had been refused, and its newer row beat the true one. Such a row now yields to a replay that had the document.
Where no replay had it, the write is still applied and listed as doubtful. So in 3 of 500 further cases, all without the groups' logs, one document is missing that the old order had kept exactly.

**The cost.** If no copy can read all of an index, each is read through, and one partition's ids of that index are in memory at once. That is an estimated 130 bytes for each.

**The test** is `a_replay_that_passes_over_writes_neither_hides_a_document_nor_repeats_one`. Before the fix it lost 31 documents and repeated 12.
