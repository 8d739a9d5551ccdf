# Six faults in the fixes of vectors (three are open)

**Who found it.** An independent test of those fixes.

**How it showed.** Three long documents had their region retrained for ever. A reset by a pattern removed `index.knn.space_type`. A `min_score` reordered the `top_hits` of a `hybrid`. Three more are open: a negative minimum of a `terms_set`, a later page beside over 100,000 matches that score 0, and the chunks that 0.10 has stored.

**The cause.** Once cells counted vectors, a few documents could make one overlong, and every sample could lack them. Only the exact name of the setting was refused. The aggregations were of the candidates, which have the fused scores.

**The fix.** A cell is overlong by its documents, and their further vectors count for the whole region. A reset that fits the setting is refused for an index that has it. The candidates only filter the union. Nothing was tried for the other three.

**The test.** Each has its script, from `long_documents_outside_the_sample_are_retrained_for_ever.py` on. Those of the open ones are expected to fail.

**What it cost.** A few long documents can keep one cell long.
