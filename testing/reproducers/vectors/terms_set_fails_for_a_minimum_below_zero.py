#!/usr/bin/env python3
"""One document for which a `minimum_should_match_script` gives less than 0 fails the whole search, with a message about scores.

Promised (docs/api/queries.md): `terms_set` takes a `minimum_should_match_script`. Lucene's CoveringQuery takes a minimum below 1 for 1, as the other two forms do here.
Trigger: "all but one of those required", `doc['required'].value - 1`, and a document that requires 0.
Cause: `reaching` (dsl/query/terms_set.rs) runs the script as a `script_score`, which refuses negative values.
Control: a negative minimum in a field, or from a script that reads no document, counts as 1.
"""
from writes_and_tasks import *


def body(c):
    c.must("PUT", "/shop", {"mappings": {"properties": {"tags": {"type": "keyword"}, "required": {"type": "integer"}, "less": {"type": "integer"}}}})
    load(c, "shop", [(n, {"tags": ["a"], "required": n, "less": n - 1}) for n in range(3)])
    search = lambda **minimum: c.ask("POST", "/shop/_search", {"query": {"terms_set": {"tags": {"terms": ["a", "b"], **minimum}}}})
    finds_all = lambda answer: answer[0] == 200 and len(answer[1]["hits"]["hits"]) == 3
    assert finds_all(search(minimum_should_match_field="less")), "the control failed"
    assert finds_all(search(minimum_should_match_script={"source": "params.num_terms - 3"})), "the control failed"
    answer = search(minimum_should_match_script={"source": "doc['required'].value - 1"})
    return not finds_all(answer) and f"{answer[0]}: {str(answer[1])[:200]}"


Cluster(23000, "--memory", "1G").attack(body)
