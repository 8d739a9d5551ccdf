#!/usr/bin/env python3
"""A lookup of `terms` or a `more_like_this` that gives no routing misses a routed document, so a delete of "all but these" deletes all.

Promised (105, 214): OpenSearch finds it in an index of one shard, as bb576157 did, whose manual gives a lookup `index`, `id` and `path`.
Cause: `look_up_source` (crates/gateway/src/read/by_name.rs) takes no routing for another routing.
Control: the same documents, written by the index's own name.
"""
from rig import *


def answers(c, index, name):
    c.must("PUT", f"/{index}", {"aliases": {f"{index}-seller": {"routing": "seller"}}})
    for id in "123":
        c.must("PUT", f"/{name}/_doc/{id}", {"title": "oak table", "keep": ["1", "2"]})
    like = {"more_like_this": {"like": [{"_id": "1"}], "fields": ["title"], "min_term_freq": 1, "min_doc_freq": 1}}
    others = {"bool": {"must_not": {"terms": {"_id": {"index": index, "id": "1", "path": "keep"}}}}}
    similar = c.must("POST", f"/{name}/_count", {"query": like})["count"]
    return similar, c.must("POST", f"/{name}/_delete_by_query", {"query": others})["deleted"]


def body(c):
    assert until(c.takes_writes, 30)
    assert answers(c, "control", "control") == (2, 1), "the control failed"
    similar, deleted = answers(c, "shop", "shop-seller")
    return (similar, deleted) != (2, 1) and f"{similar} of 2 similar documents were found, and {deleted} were deleted for 1"


Cluster(26040).attack(body)
