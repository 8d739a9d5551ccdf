#!/usr/bin/env python3
"""A scroll of several indexes gives a short page at the end of each, so a client that stops at the first short page misses the others.

Promised: docs/switching.md: "Your application keeps its client and its requests". OpenSearch fills every page but the last.
Cause: crates/api/src/search/scroll.rs, `page`, never fills a page from the next index.
Control: the same documents in one index.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)
    for index, count in [("one", 60), ("orders-1", 25), ("orders-2", 35)]:
        c.must("POST", f"/{index}/_bulk?timeout=30s", [{"index": {}}, {"n": 1}] * count)

    def pages(name):
        sizes, answer = [], c.must("POST", f"/{name}/_search?scroll=1m", {"size": 10, "sort": ["_doc"]})
        while answer["hits"]["hits"] and len(sizes) < 100:
            sizes.append(len(answer["hits"]["hits"]))
            answer = c.must("POST", "/_search/scroll", {"scroll": "1m", "scroll_id": answer["_scroll_id"]})
        return sizes

    assert pages("one") == [10] * 6, "the control failed"
    if (sizes := pages("orders-*")) != [10] * 6:
        return f"the pages have {sizes} hits"


Cluster(22360, "--memory", "1G").attack(body)
