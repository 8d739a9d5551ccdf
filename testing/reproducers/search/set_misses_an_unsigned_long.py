#!/usr/bin/env python3
"""A script's set or map does not find an `unsigned_long` of 2^63 or more that it holds, although `==` and a list's `contains` do.
So "delete all but these ids", with `!new HashSet(params.keep).contains(doc['u'].value)`, deletes those that were to be kept. bb576157 keeps them.

Promised (23, 214; docs/scripts.md): "Such a value of `doc` is exact where it is printed or tested for equality".

Cause: a parameter is a `Value::BigInteger`, and a doc value a `Value::Double` with a spelling. 82c7d1a7 makes them equal in `Heap::equals`, but `Heap::hash` (crates/script/src/heap.rs:245) hashes them differently.

Controls: a list in place of the set, and values below 2^63.
"""
from rig import *


def left(c, index, large, kept):
    c.must("PUT", f"/{index}", {"mappings": {"properties": {"u": {"type": "unsigned_long"}}}})
    c.must("POST", f"/{index}/_bulk", [it for u in (5, 7, large) for it in ({"index": {}}, {"u": u})])
    script = {"source": f"!{kept}.contains(doc['u'].value)", "params": {"keep": [large]}}
    c.must("POST", f"/{index}/_delete_by_query", {"query": {"script": {"script": script}}})
    return [hit["_source"]["u"] for hit in c.must("GET", f"/{index}/_search")["hits"]["hits"]]


def body(c):
    assert left(c, "small", 10**18, "new HashSet(params.keep)") == [10**18]
    say("with a list:", left(c, "list", 10**19, "params.keep"))
    found = left(c, "shop", 10**19, "new HashSet(params.keep)")
    return found != [10**19] and f"{10**19} was to be kept, and {found} is left"


Cluster(12200, "--memory", "1G").attack(body)
