#!/usr/bin/env python3
"""`(featured ? 7 : _score) / 2` scores a featured listing 3, and 3.5 in OpenSearch.

Promise 105 (docs/scripts.md: the operators are Java's, with its numeric types).
Cause: `type_of` in crates/script/src/parser/types.rs takes every global for a map. `_score` is a `double`, to which `?:` promotes the 7.
Control: the same with `(double) _score`.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop/_doc/1?timeout=30s", {"featured": True})
    query = lambda other: {"script_score": {"query": {"match_all": {}}, "script": f"(doc['featured'].value ? 7 : {other}) / 2"}}
    control, score = [c.must("POST", "/shop/_search", {"query": query(other)})["hits"]["max_score"] for other in ("(double) _score", "_score")]
    assert control == 3.5, "the control failed"
    return score != 3.5 and f"the score is {score}, and not 3.5"


Cluster(12720, "--memory", "1G").attack(body)
