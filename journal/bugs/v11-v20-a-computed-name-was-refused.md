# V20: a script that computes a name was refused

**Who found it.** An independent test of vectors.

**How it showed.** `doc[params.field]` got a 400 if any other field had nested vectors, and `doc['look'].size()` did after a `containsKey`.

**The cause.** Such a script is given every field. All of those counted for the refusal, and only the parameters for whether it reads a vector.

**The fix.** One function says which fields a script may read: those that it spells out, and if it computes a name, those among its strings and parameters. The argument of `containsKey` does not count, or a filter that only asks would have been refused.

**The test.** `vector_script_with_a_computed_name_is_refused.py`, and `vector_scores.rs` of the API's tests.

**What it cost.** Nothing.
