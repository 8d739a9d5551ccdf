# The chunks of a thousand documents never got cells

**Who found it.** An independent test of clients and limited keys.

**How it showed.** With 1,000 files of 150 nested chunks, `cells` stayed 0, and a `knn` took 400 ms of CPU. Among as many chunks in 2,700 files it took 10.

**The cause.** Both the codebook and the rule for comparing all counted documents, where the manual says vectors.

**The fix.** The codebook goes by the vectors in all lanes of a cell. Its sample draws each vector alike, so that many equal ones of one document are seen as a lump, and not trained on for ever. A search that is left with few documents first counts them by cell, and compares all only if that comes to at most 4,096.

**The test.** `chunks_of_a_thousand_documents_never_get_cells.py`, and `a_few_documents_with_many_vectors_get_cells`.

**What it cost.** A look at a nested field counts its lanes too. A nested `knn` among 65 to 1,024 documents takes one more round trip.
