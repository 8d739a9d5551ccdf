#!/usr/bin/env python3
"""The script of a `_reindex` names an alias of the source, and old versions replace the edits that were acknowledged meanwhile.

Promised: an acknowledged write is never lost (1), and a reindex writes to none of its sources, by any name (docs/api.md).
Cause: only `dest.index` is compared with the sources, in crates/jobs/src/by_query/run.rs.
Control: the script names an alias of another index.
"""
from writes_and_tasks import *

COUNT = 20


def edits_lost(c, source, aliased):
    load(c, source, [(id, {"price": 1}) for id in range(COUNT)])
    c.ask("PUT", f"/{aliased}")
    c.must("PUT", f"/{aliased}/_alias/{source}-live")
    request = {"source": {"index": source, "size": 1}, "dest": {"index": "unused"}, "script": f"ctx._index = '{source}-live'"}
    task = c.must("POST", "/_reindex?wait_for_completion=false&requests_per_second=1", request)["task"]
    load(c, source, [(id, {"price": 2}) for id in range(COUNT)])
    assert finish(c, task)["completed"]
    return COUNT - c.must("GET", f"/{source}/_count?q=price:2")["count"]


def body(c):
    assert not edits_lost(c, "control", "other"), "the control failed"
    lost = edits_lost(c, "shop", "shop")
    return lost and f"{lost} of {COUNT} acknowledged edits were undone"


Cluster(10000, "--memory", "1G").attack(body)
