#!/usr/bin/env python3
"""The `upsert` of an update chooses the type of a new field, though the document exists and the upsert is never stored.

Promise (api.md, Indexes): "A field that the mapping lacks is added as OpenSearch would add it", and "a partial update adds
the fields of the whole merged document".
Cause: gateway/src/write/targets.rs, `admit`, shows discovery the upsert first and then the patch, whichever will be stored.
Control: the same updates without the upsert, which has no part in them.
"""
from rig import *


def update(c, index, doc, upsert):
    c.must("PUT", f"/{index}/_doc/1", {"title": "Oak table"})
    return c.ask("POST", f"/{index}/_update/1", {"doc": doc, **({"upsert": upsert} if upsert else {})})


def problems(c, name, has_upsert):
    found = []
    status, answer = update(c, f"{name}-1", {"discount": 0.75}, has_upsert and {"title": "New", "discount": 0})
    assert (status, answer["result"]) == (200, "updated")
    search = {"query": {"range": {"discount": {"gte": 0.5}}}}
    if c.must("POST", f"/{name}-1/_count", search)["count"] != 1:
        mapping = c.must("GET", f"/{name}-1/_mapping")[f"{name}-1"]["mappings"]["properties"]["discount"]
        found.append(f"a discount of 0.75 is acknowledged, mapped as {mapping} and not found by gte 0.5")
    status, answer = update(c, f"{name}-2", {"size": "large"}, has_upsert and {"size": 0})
    if status != 200:
        found.append(f"a sound update gets a {status}: {answer['error']['reason']}")
    return found


def body(c):
    assert not problems(c, "control", False)
    return "; ".join(problems(c, "shop", True))


Cluster(21600, "--memory", "1G").attack(body)
