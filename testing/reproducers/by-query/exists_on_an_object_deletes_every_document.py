#!/usr/bin/env python3
"""`image:*` matches nothing, with a 200, if the object `image` has one field that is only stored. So `_delete_by_query?q=NOT image:*` deletes every document.
`exists` on that object gets a 400, and so does an alias with that filter. bb576157 and OpenSearch answer all of these rightly.

Promised (23, 43, 213, 214): results are those of the query, nothing is silently ignored, and programs keep working.

Cause: 95d1b9b0 made `Compiler::exists` (crates/dsl/src/query/leaves.rs) fail with `Failure::misfit`, which a `query_string` without fields, being lenient, takes for "no match".

Control: the same without `store`.
"""
from rig import *


def trial(c, index, is_stored):
    image = {"properties": {"url": {"type": "keyword"}, "thumb": {"type": "binary", "store": is_stored}}}
    c.must("PUT", f"/{index}", {"mappings": {"properties": {"title": {"type": "text"}, "image": image}}})
    c.must("PUT", f"/{index}/_doc/with", {"title": "oak", "image": {"url": "a.png", "thumb": "AAAA"}})
    c.must("PUT", f"/{index}/_doc/without", {"title": "elm"})
    count = lambda query: c.ask("POST", f"/{index}/_count", {"query": query})[1].get("count", "refused")
    seen = {"exists": count({"exists": {"field": "image"}}), "image:*": count({"query_string": {"query": "image:*"}})}
    c.ask("POST", f"/{index}/_delete_by_query", {"query": {"query_string": {"query": "NOT image:*"}}})
    seen["left"] = [hit["_id"] for hit in c.must("GET", f"/{index}/_search")["hits"]["hits"]]
    say(index, seen)
    return seen != {"exists": 1, "image:*": 1, "left": ["with"]} and str(seen)


def body(c):
    assert not trial(c, "control", False)
    return trial(c, "shop", True)


Cluster(14000, "--memory", "1G").attack(body)
