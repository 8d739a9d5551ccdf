#!/usr/bin/env python3
"""A later page of a `knn_score` gets a 400 once it reaches the matches that have no vector, if those are over 100,000.

Promised (389; docs/vectors.md; CHANGELOG.md): a million matches if the score alone orders the hits, also "on later pages". "One without a vector scores 0."
Trigger: 110,000 listings, of which only 15 have a vector so far, and a scroll with pages of 10.
Cause: after a cursor `list_values` (search/gateway/vectors/listed.rs) lists the zeros too, `keep_in` keeps all as ties, and they pass MAX_LISTED.
Control: the same page by `from` is answered.
"""
from writes_and_tasks import *


def body(c):
    c.must("PUT", "/shop", {"mappings": {"properties": {"look": {"type": "knn_vector", "dimension": 2}}}})
    for first in range(0, 110_000, 10_000):
        load(c, "shop", [(n, {"look": [n, 0]} if n < 15 else {}) for n in range(first, first + 10_000)])
    script = {"source": "knn_score", "lang": "knn", "params": {"field": "look", "query_value": [0, 0], "space_type": "l2"}}
    search = {"size": 10, "query": {"script_score": {"query": {"match_all": {}}, "script": script}}}
    assert len(c.must("POST", "/shop/_search?timeout=30s", search | {"from": 10})["hits"]["hits"]) == 10, "the control failed"
    first = c.must("POST", "/shop/_search?timeout=30s&scroll=1m", search)
    status, answer = c.ask("POST", "/_search/scroll?timeout=30s", {"scroll_id": first["_scroll_id"]})
    return status != 200 and f"the second page got a {status}: {answer['error']['reason']}"


Cluster(23000, "--memory", "1G").attack(body)
