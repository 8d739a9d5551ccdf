#!/usr/bin/env python3
"""A `_reindex` with a script creates `dest.index` though nothing is written there, even if the request then gets a 400.

The script fails on the first document, so the answer is a 400, which means that nothing was applied. But the destination exists, empty and without the
mapping that the user meant to give it next, and has joined its template's aliases. Likewise, the usual recipe for splitting an index, in which the script sets
`ctx._index` and `dest.index` is only a placeholder, leaves an index of that name, so the alias of that name cannot be made. OpenSearch 3.9 creates neither.

Promised (16, 110, 105): "A 400 or a 503 means that nothing was applied, also for requests of many steps."
K24 was the like for plain writes, and refused_switch_leaves_its_index.py for a switch.

Cause: `Run::find` in crates/jobs/src/by_query/run.rs creates the destination as soon as there is a match, before the script has run.

Control: without a match, no destination is made.
"""
from rig import *


def body(cluster):
    cluster.must("PUT", "/old/_doc/1", {"market": "de"})

    def reindex(dest, script, query={"match_all": {}}):
        status, _ = cluster.ask("POST", "/_reindex", {"source": {"index": "old", "query": query}, "dest": {"index": dest}, "script": {"source": script}})
        return status, cluster.ask("HEAD", f"/{dest}")[0]

    assert reindex("control", "ctx._source.a.b = 1", {"match_none": {}}) == (200, 404)
    failed, split = reindex("new", "ctx._source.a.b = 1"), reindex("shop", "ctx._index = 'shop-' + ctx._source.market")
    alias = cluster.ask("PUT", "/shop-de/_alias/shop")[0]
    if (failed, split, alias) != ((400, 404), (200, 404), 200):
        return f"(status, HEAD of dest) is {failed} for a failing script and {split} for one that sets _index; the alias then gets {alias}"


Cluster(12600, "--memory", "1G").attack(body)
