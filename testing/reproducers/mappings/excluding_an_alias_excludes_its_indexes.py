#!/usr/bin/env python3
"""To exclude an alias that has a filter excludes all of its indexes: `f-*,-f-red` finds nothing, though `f-blue` and `f-green` are left.

OpenSearch 3.9 takes only that name back, and finds what the other aliases do.
Control: the same aliases, listed one by one.
"""
from rig import Cluster


def body(c):
    colours = ("red", "green", "blue")
    aliases = {f"f-{colour}": {"filter": {"term": {"colour": colour}}} for colour in colours}
    c.must("PUT", "/shop", {"mappings": {"properties": {"colour": {"type": "keyword"}}}, "aliases": aliases})
    c.must("POST", "/shop/_bulk", [line for colour in colours for line in ({"index": {"_id": colour}}, {"colour": colour})])
    listed, found = (sorted(hit["_id"] for hit in c.must("GET", f"/{names}/_search")["hits"]["hits"]) for names in ("f-blue,f-green", "f-*,-f-red"))
    assert listed == ["blue", "green"], listed
    return found != listed and f"it finds {found}"


Cluster(12800, "--memory", "1G").attack(body)
