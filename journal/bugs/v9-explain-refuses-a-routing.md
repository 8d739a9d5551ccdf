# `_explain` refuses a routing

**How it showed.** In a comparison with OpenSearch, `_explain/1?routing=r` got a 400, as it does from `bb576157`. The manual says that a search's `routing` is accepted. Without it the document is found, even if its mapping requires one.

**The cause.** `search::explain::document` does not take that parameter.

**The fix.** It is ignored, as by `_count`, which costs nothing.

**The test.** `explain_refuses_a_routing.py`, which failed before.

**What else was compared.** Four more answers are refusals or 404s in `bb576157` too. They are now among [the differences](../../docs/compatibility.md#indexes-and-documents):
`HEAD` of a pattern that fits nothing (whose 404 a test already asserts), an `if_seq_no` of -2, `2024/01/02` under a template with an ISO `null_value`, and `ctx._id = null`, whose 400 does not say that the null is at fault.
