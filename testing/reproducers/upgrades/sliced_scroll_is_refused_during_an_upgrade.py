#!/usr/bin/env python3
"""From the first restart of an upgrade until it is finished, a gateway of the new build gives every sliced scroll a 400.

The manual says to run like that "for as long as you like". An export by slices works again only once there is no way back.

Promised (95, 214, 293): no request fails during an upgrade, and searches keep their old answers until it is finished. The changelog gives no step.
Cause: `check_slice_of_scroll` in `api/search/body.rs` refuses below cluster version 9, even for an index that nobody writes.
Control: the same scroll through a gateway of the old build.

PREVIOUS is the program of the last release, b6cd905b.
"""
from mixed_builds import *


def export(cluster, via):
    ids = []
    for number in range(2):
        status, answer = cluster.ask("POST", "/shop/_search?scroll=1m", {"size": 100, "slice": {"id": number, "max": 2}}, via=via)
        if status != 200:
            return f"{status}: {answer['error']['reason']}"
        ids += [int(hit["_id"]) for hit in answer["hits"]["hits"]]
    return sorted(ids)


def body():
    with cluster_of(previous(), 11200) as cluster:
        cluster.must("POST", "/shop/_bulk", [line for n in range(20) for line in ({"index": {"_id": str(n)}}, {"n": n})])
        restart(cluster, NEW, "a1")
        assert export(cluster, "b1") == list(range(20)), "the control failed"
        if (found := export(cluster, "a1")) != list(range(20)):
            return f"the new gateway gave {found}"


judge(body)
