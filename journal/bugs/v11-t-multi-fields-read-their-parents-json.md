# The multi-fields of completions and points read their parent's JSON (open)

**Who found it.** An independent test of searches and analysis saw both, and OpenSearch 3.9 has confirmed them.

**How it showed.** A `completion` with a multi-field refuses `{"input": [...]}`, and a malformed point is found by its multi-field.

**The cause.** Each multi-field reads the same JSON again. In OpenSearch it gets what its parent has made of that.

**The fix.** There is none yet, and no code was written. A stored document must be analyzed alike when it is removed, so the change needs a rule that holds for the life of an index. `AnalysisRules::V11` is none: an index without analyzers of its own takes it on with its documents in place.

**The test.** `multi_field_of_a_completion_refuses_an_object.py` and `malformed_point_is_found_by_its_multi_field.py` are expected to fail.

**What it cost.** Nothing.
