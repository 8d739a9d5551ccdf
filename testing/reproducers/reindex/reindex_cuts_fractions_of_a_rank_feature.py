#!/usr/bin/env python3
"""A `_reindex` maps a `rank_feature`, or a `long` with a `double` for a multi-field, as a `long`. So 2.5 counts as 2.

Promised: a field that holds fractions in the source gets a type that holds them in the destination (docs/api.md).
Cause: `are_in_doubt` in crates/jobs/src/fractions.rs trusts any field that is stored as a long to have only whole numbers.
Control: a `float`.
"""
from writes_and_tasks import *

FIELDS = {"feature": {"type": "rank_feature"}, "multi": {"type": "long", "fields": {"exact": {"type": "double"}}}}


def trial(c, index, field):
    c.must("PUT", f"/{index}?timeout=30s", {"mappings": {"properties": {"rank": field}}})
    load(c, index, [(id, {"rank": 2.5 if id == 7 else 10}) for id in range(20)])
    c.must("POST", "/_reindex", {"source": {"index": index}, "dest": {"index": f"{index}-copy"}})
    total = c.must("POST", f"/{index}-copy/_search", {"aggs": {"it": {"sum": {"field": "rank"}}}})["aggregations"]["it"]["value"]
    return total != 192.5 and f"{index}: the sum is {total}"


def body(c):
    assert not trial(c, "control", {"type": "float"}), "the control failed"
    return "; ".join(filter(None, (trial(c, *case) for case in FIELDS.items())))


Cluster(10500, "--memory", "1G").attack(body)
