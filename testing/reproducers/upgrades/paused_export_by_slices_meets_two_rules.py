#!/usr/bin/env python3
"""An export that pauses between two slices of a scroll, while the upgrade is finished, misses and repeats documents that nobody edits.

Promised: the slices of a scroll give each document once. An export that is told to begin again does so.
Cause: slices go by `_seq_no` before cluster version 9, and then by the id. A slice inherits the old rule only from a pin that the
catalog still has (crates/gateway/src/slices.rs).
Control (CONTROL=1): the first slice stays open.

PREVIOUS is the program of the last release, b6cd905b.
"""
from mixed_builds import *


def read(cluster, number):
    status, answer = cluster.ask("POST", "/shop/_search?scroll=10m", {"size": 200, "slice": {"id": number, "max": 2}})
    if status == 400 and "begin the export again" in answer["error"]["reason"]:
        return None
    assert status == 200, answer
    if not os.environ.get("CONTROL"):
        cluster.must("DELETE", f"/_search/scroll/{answer['_scroll_id']}")
    return [int(hit["_id"]) for hit in answer["hits"]["hits"]]


def body():
    with cluster_of(previous(), 11200) as cluster:
        cluster.must("POST", "/shop/_bulk?timeout=30s", [line for n in range(200) for line in ({"index": {"_id": str(n)}}, {"n": n})])
        first = read(cluster, 0)
        restart(cluster, NEW)
        finish(cluster)
        time.sleep(15)
        if (second := read(cluster, 1)) is None:
            if os.environ.get("CONTROL"):
                return "a slice was refused, though the one before it is still open"
            first, second = read(cluster, 0), read(cluster, 1)
        if sorted(found := first + second) != list(range(200)):
            return f"the slices gave {len(set(found))} of 200 documents, in {len(found)} hits"


judge(body)
