#!/usr/bin/env python3
"""A reindex with a switch keeps an object disabled that `dest.mappings` defines anew, and cannot change an object's type.

Promised: in `dest.mappings`, "A field that is named is replaced whole" (promise 257, docs/api.md), and a reindex with a
switch is the way to change a field's type (docs/following-changes.md).

What happens: the source has `"details": {"enabled": false}`, and the request gives `details` a keyword. The answer is
`"switched": true`, but the copy has the old mapping, and a search for the keyword finds nothing. To make an object
`nested`, a `flat_object` or a `geo_point` gets a 400 that speaks of a template, though there is none.

Cause: `create_like` (crates/api/src/manage/indexes.rs) treats the source's definition as a composable template, and
`fill_object` (crates/api/src/manage/definition.rs) merges objects, with all their options, and demands the same shape.

The control changes a text to a keyword.
"""
from writes_and_tasks import *

COLOR = {"properties": {"color": {"type": "keyword"}}}
RED = {"term": {"details.color": "Red"}}
CASES = {
    "control": ({"type": "text"}, {"type": "keyword"}, "Red", {"term": {"details": "Red"}}),
    "enabled": ({"type": "object", "enabled": False}, {"type": "object", **COLOR}, {"color": "Red"}, RED),
    "nested": (COLOR, {"type": "nested", **COLOR}, {"color": "Red"}, {"nested": {"path": "details", "query": RED}}),
    "flat": (COLOR, {"type": "flat_object"}, {"color": "Red"}, RED),
    "point": ({"type": "object"}, {"type": "geo_point"}, {"lat": 1.5, "lon": 2.5},
              {"geo_distance": {"distance": "1km", "details": {"lat": 1.5, "lon": 2.5}}}),
}


def change(cluster, name):
    old, new, value, query = CASES[name]
    cluster.must("PUT", f"/{name}-1", {"aliases": {name: {}}, "mappings": {"properties": {"details": old}}})
    load(cluster, name, [(1, {"details": value})])
    dest = {"index": f"{name}-2", "mappings": {"properties": {"details": new}}}
    status, answer = cluster.ask("POST", "/_reindex/_switch", {"source": {"index": name}, "dest": dest})
    if status != 200:
        return f"{name}: {status} {answer['error']['reason']}"
    if cluster.must("POST", f"/{name}/_count", {"query": query})["count"] != 1:
        return f"{name}: switched, but nothing is found by {cluster.must('GET', f'/{name}/_mapping')}"


def body(cluster):
    assert change(cluster, "control") is None
    return "; ".join(filter(None, [change(cluster, name) for name in list(CASES)[1:]]))


Cluster(12100, "--memory", "1G").attack(body)
