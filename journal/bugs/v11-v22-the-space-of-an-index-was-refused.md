# V22: `index.knn.space_type` was refused

**Who found it.** An independent test of vectors.

**How it showed.** The guide said that it counts, and an index with it could not be made.

**The cause.** It was not among the settings that are kept.

**The fix.** A field without a `method` or a `space_type` takes it, and then has it in its own mapping, so that no copy or restore depends on the setting. It is final.

**The test.** `space_type_in_the_settings_is_refused.py`, and `vector_scores.rs` of the API's tests.

**What it cost.** It needs cluster version 11.
