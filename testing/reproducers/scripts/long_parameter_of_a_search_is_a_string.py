#!/usr/bin/env python3
"""A parameter beyond 64 bits reaches a search's script as a string, so `params.v + 1.0` joins two texts.

Promised (105; docs/scripts.md): a whole number beyond a `long` can be calculated with as a double.
Cause: the tree of a request keeps such digits in a string (crates/dsl/src/json_tree.rs).
Control: the same number, written as 1e20.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop/_doc/1", {})
    search = lambda v: {"script_fields": {"x": {"script": {"source": "params.v + 1.0", "params": {"v": v}}}}}
    control, found = (c.must("POST", "/shop/_search", search(v))["hits"]["hits"][0]["fields"]["x"][0] for v in (1e20, 10**20))
    assert control == 1e20, "the control failed"
    return found != 1e20 and f"the sum is {found!r}"


Cluster(15000, "--memory", "1G").attack(body)
