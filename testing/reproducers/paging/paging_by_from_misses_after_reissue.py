#!/usr/bin/env python3
"""With nobody writing, paging by `from` through tied hits misses some, and shows others twice.

Promised: "a reissue is not a write that clients can see" (docs/guarantees.md, Hot terms).

Cause: ties fell by seq. Splitting a hot term reissues its documents under new seqs, so they move to the end between two pages.

The first page is read as soon as the index is loaded, and the second once the order has changed, or after 30 s. The control is an
index with `"split_hot_terms": false`. If the split comes before the first page, the script shows nothing.
"""
from rig import *

COUNT, SIZE = 40_000, 100


def load(cluster, index, settings):
    cluster.must("PUT", f"/{index}", {"settings": settings, "mappings": {"properties": {"title": {"type": "text"}}}})
    titles = ({"title": f"word{n} item{n % 5000}" + " sale" * (n % 3 == 0)} for n in range(COUNT))
    cluster.must("POST", f"/{index}/_bulk?timeout=60s", [line for n, it in enumerate(titles) for line in ({"index": {"_id": str(n)}}, it)])


def body(cluster):
    def page(index, start, size=SIZE):
        answer = cluster.must("POST", f"/{index}/_search?timeout=30s", {"from": start, "size": size, "_source": False})
        return [hit["_id"] for hit in answer["hits"]["hits"]]

    def missed(index, first):
        """Those that are now before the end of the second page, and were on neither page."""
        both = page(index, 0, 2 * SIZE)
        return set(both) - set(first + both[SIZE:])

    load(cluster, "whole", {"split_hot_terms": False})
    control = page("whole", 0)
    load(cluster, "shop", {})
    first = page("shop", 0)
    lost = until(lambda: missed("shop", first), 30)
    assert not missed("whole", control), "the control failed"
    return lost and f"{len(lost)} hits moved onto the first page after it was read, so no page shows them"


Cluster(27520, "--memory", "2G").attack(body)
