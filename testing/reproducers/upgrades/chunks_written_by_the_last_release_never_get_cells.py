#!/usr/bin/env python3
"""Up to 2,560 documents that 0.10 has stored never get cells after the upgrade, however many nested vectors they have, and every `knn` compares them all.

Promised (391; docs/vectors.md): "Up to about 5,000 vectors share one cell ... and so do half as many nested ones"; `_codebooks` counts vectors.
Trigger: 1,000 files of 60 chunks, written before the upgrade is finished. Needs PREVIOUS = 1578a5ae.
Cause: the tending counts further lanes, but what was written at version 10 is in `Cell::FIRST`, which has none, and `Survey::take`
(gateway/codebooks/tending.rs) counts a document there as one vector. Nothing refiles that cell until there are open regions.
Control: the same documents, written to another index after the upgrade, get cells.
"""
import random

from mixed_builds import *
from writes_and_tasks import load


def body():
    draw = random.Random(1)
    files = [(n, {"c": [{"v": [draw.randrange(-99, 99) for _ in range(16)]} for _ in range(60)]}) for n in range(1000)]
    with cluster_of(previous(), 23000, "--memory", "1G") as c:
        def fill(index):
            c.must("PUT", f"/{index}", {"mappings": {"properties": {"c": {"type": "nested", "properties": {"v": {"type": "knn_vector", "dimension": 16}}}}}})
            for first in range(0, len(files), 200):
                load(c, index, files[first:first + 200])

        def has_cells(index):
            state = lambda: c.must("GET", f"/{index}/_codebooks")["fields"]["c.v"]
            until(lambda: (it := state())["cells"] and not it["backlog"], 25)
            query = {"nested": {"path": "c", "query": {"knn": {"c.v": {"vector": files[7][1]["c"][7]["v"], "k": 10}}}}}
            profile = c.must("POST", f"/{index}/_search", {"query": query, "profile": True, "_source": False})["profile"]
            say(index, state(), f"and a search compares {profile['documents_checked']} documents")
            return state()["cells"]

        fill("old")
        restart(c, NEW)
        finish(c)
        fill("new")
        assert has_cells("new"), "the control failed"
        return not has_cells("old") and "60,000 vectors from before the upgrade have no cells"


judge(body)
