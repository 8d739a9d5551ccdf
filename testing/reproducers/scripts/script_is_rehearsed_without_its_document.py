#!/usr/bin/env python3
"""A bulk has a script that may delete a document, and then an upsert of that with a new field. With no other client, the upsert gets
a 429 or a 409 where `bb576157` applied it. Or it is not used, and chooses the field's type all the same.

Promised: a program keeps working (214), a 409 means another version (12), and an unused `upsert` maps nothing (docs/api.md).
Cause: a script that names only mapped fields is rehearsed on `{}` in place of the source, in crates/gateway/src/write/rehearsal.rs.
Control: scripts that decide without looking at the source.
"""
from rig import *


def trial(c, index, condition, deletes, edit):
    c.must("PUT", f"/{index}/_doc/1?timeout=30s", {"stock": 1})
    action = {"update": {"_id": "1"}}
    lines = [action, {"script": f"if ({condition}) ctx.op = 'delete'"}, action, {**edit, "upsert": {"stock": 3, "weight": 2}}]
    status = c.ask("POST", f"/{index}/_bulk", lines)[1]["items"][1]["update"]["status"]
    is_mapped = "weight" in c.must("GET", f"/{index}/_mapping")[index]["mappings"]["properties"]
    return (status, is_mapped) != (201 if deletes else 200, deletes) and f"{index}: a {status}, and mapped is {is_mapped}"


def body(c):
    patch, script = {"doc": {"stock": 3}}, {"script": "ctx._source.stock += 3"}
    assert not trial(c, "always", "true", True, patch) and not trial(c, "never", "false", False, patch), "the control failed"
    cases = [("patch", "== 1", True, patch), ("script", "== 1", True, script), ("unused", "!= 1", False, patch)]
    return "; ".join(filter(None, (trial(c, index, f"ctx._source.stock {test}", *rest) for index, test, *rest in cases)))


Cluster(10300, "--memory", "1G").attack(body)
