# R10: Deleting large documents freed nothing

An independent test of full disks deleted the 4% of an index's documents that had over 99% of its bytes. No merge followed, so writes stayed refused for good.

The cause, the fix and its cost are those of [R5](v8-r5-deleting-small-documents-filled-the-disk.md): rows were taken for bytes, so the table never seemed to have enough garbage. The garbage that operators are shown had the same mistake.

The test is `killing_a_few_large_rows_frees_their_bytes`.
