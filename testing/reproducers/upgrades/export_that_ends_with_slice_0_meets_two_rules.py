#!/usr/bin/env python3
"""An export that reads and ends slice 1 before the upgrade, and reads slice 0 after it, misses and repeats documents.

Promised: the slices of a scroll give each document once.
Cause: the old release keeps no trace of slice 1, so slice 0 passes for the start of a new export (crates/gateway/src/slices.rs).
Control: in the other order, the export is told to begin again (paused_export_by_slices_meets_two_rules.py).

PREVIOUS is the program of bb576157.
"""
from mixed_builds import *


def read(cluster, number):
    answer = cluster.must("POST", "/shop/_search?scroll=10m", {"size": 200, "slice": {"id": number, "max": 2}})
    cluster.must("DELETE", f"/_search/scroll/{answer['_scroll_id']}")
    return [int(hit["_id"]) for hit in answer["hits"]["hits"]]


def body():
    with cluster_of(previous(), 11200) as cluster:
        cluster.must("POST", "/shop/_bulk?timeout=30s", [line for n in range(200) for line in ({"index": {"_id": str(n)}}, {"n": n})])
        first = read(cluster, 1)
        restart(cluster, NEW)
        finish(cluster)
        if sorted(found := first + read(cluster, 0)) != list(range(200)):
            return f"the slices gave {len(set(found))} of 200 documents, in {len(found)} hits"


judge(body)
