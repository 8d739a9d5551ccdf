#!/usr/bin/env python3
"""With `filter_path`, the buckets of a keyed range come in the order of the alphabet, so a facet lists 100-200 before 50-100.

Promise 105: OpenSearch keeps their order.
Cause: `copy` in crates/api/src/filter_path.rs reads an object's members into a `BTreeMap`.
Control: the same search without `filter_path`.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop/_doc/1?timeout=30s", {"price": 70})
    ranges = [{"to": 50}, {"from": 50, "to": 100}, {"from": 100, "to": 200}]
    search = {"aggs": {"prices": {"range": {"field": "price", "keyed": True, "ranges": ranges}}}}
    order = lambda query: list(c.must("POST", f"/shop/_search{query}", search)["aggregations"]["prices"]["buckets"])
    assert order("") == ["*-50.0", "50.0-100.0", "100.0-200.0"], "the control failed"
    trial = order("?filter_path=aggregations.*.buckets.*.doc_count")
    return trial != order("") and f"the ranges came as {trial}"


Cluster(12450, "--memory", "1G").attack(body)
