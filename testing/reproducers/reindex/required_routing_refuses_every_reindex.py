#!/usr/bin/env python3
"""A `_reindex` into an index that requires a routing gets a 400, though every document has one. `bb576157` copied them.

Promised: a program that follows a release's documents keeps working (214), and a request means what it does in OpenSearch (105).
Cause: `Gateway::destination` finds the index by aiming a delete, which has no routing.
Control: a destination that requires none.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop/_doc/1?routing=ann&timeout=30s", {"price": 1})
    answers = []
    for name, required in ("control", False), ("copy", True):
        c.must("PUT", f"/{name}", {"mappings": {"_routing": {"required": required}}})
        answers.append(c.ask("POST", "/_reindex", {"source": {"index": "shop"}, "dest": {"index": name}})[1])
    assert answers[0]["created"] == 1, "the control failed"
    return answers[1].get("created") != 1 and f"the copy got {answers[1]}"


Cluster(10200, "--memory", "1G").attack(body)
