#!/usr/bin/env python3
"""An unsorted scroll whose query is a `term` or `terms` on `_index` ends after one page, with "Cannot parse scroll id".

Promise: docs/api.md offers both scrolls and that query, and a request means what it does in OpenSearch (105).

Cause: `find_answer` in `crates/api/src/search/mod.rs` compiles a search first without its lookups. The query then matches
nothing, and not everything, so `SearchBody::compile` chooses other sort keys and takes the cursor for a forged one.

Control: the same query inside a `bool`.
"""
from rig import *
from import_sources import *


def scroll(cluster, query):
    seen, (status, page) = [], cluster.ask("POST", "/shop/_search?scroll=1m", {"query": query, "size": 5})
    while status == 200 and ids(page) and len(seen) < 100:
        seen += ids(page)
        status, page = cluster.ask("POST", "/_search/scroll", {"scroll": "1m", "scroll_id": page["_scroll_id"]})
    return status, len(seen)


def body(cluster):
    fill(cluster, "shop", {}, {str(n): {"price": n} for n in range(30)})
    query = {"terms": {"_index": ["shop"]}}
    assert scroll(cluster, {"bool": {"filter": query}}) == (200, 30), "the control failed"
    status, count = scroll(cluster, query)
    return (status, count) != (200, 30) and f"the scroll ended with a {status} after {count} of 30 hits"


Cluster(16520).attack(body)
