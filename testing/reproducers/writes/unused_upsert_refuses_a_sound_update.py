#!/usr/bin/env python3
"""An `upsert` that is not stored gets a sound update refused. The last release took the first three.

Promised: journal/bugs/t-an-unused-upsert-chose-a-type.md; CHANGELOG: a new field is not "typed by an `upsert` that is not stored".
Cause: crates/gateway/src/write/targets.rs, `admit`, still reads both sources, and fails the write on the error of either.
Control: each update without its unused half.
"""
from rig import *

# Whether the document exists, and the update.
CASES = {
    "word": (True, {"doc": {"size": 42}, "upsert": {"size": "unknown", "views": 0}}),
    "array": (True, {"doc": {"stock": 1}, "upsert": {"stock": 1, "prices": [10, 9.99]}}),
    "both": (True, {"doc": {"prices": [9.99, 10]}, "upsert": {"prices": [10, 9.99]}}),
    "patch": (False, {"upsert": {"size": 42}, "doc": {"size": "unknown", "views": 1}}),
}


def body(c):
    assert until(c.takes_writes, 30)
    wrong = []
    for name, (exists, update) in CASES.items():
        control = {"doc": update["doc"]} if exists else {"doc": {}, "upsert": update["upsert"]}
        for index in name, f"{name}-control":
            c.must("PUT", f"/{index}/_doc/{1 if exists else 2}", {"title": "oak"})
        c.must("POST", f"/{name}-control/_update/1", control)
        status, answer = c.ask("POST", f"/{name}/_update/1", update)
        if status >= 300:
            wrong.append(f"{name}: {status} {answer['error']['reason']}")
    return "\n".join(wrong)


Cluster(23520, "--memory", "1G").attack(body)
