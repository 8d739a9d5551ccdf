#!/usr/bin/env python3
"""A scripted update in a bulk, whose `upsert` has a new field, gets a 409 if another client deletes the document just then.
`bb576157` applied it. Clients send a 429 again, but not a 409. It is a race, which most rounds hit.

Promised: a program keeps working (214), and updates never race (11). Such an item gets a 429 (docs/api.md).
Cause: the rehearsal in crates/gateway/src/write/rehearsal.rs neither maps nor guards a script's unused `upsert`.
Control: an `upsert` of a mapped field.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *


def conflicts(c, pool, field):
    c.must("PUT", "/shop/_doc/1?timeout=30s", {"stock": 1})
    rival = pool.submit(c.must, "DELETE", "/shop/_doc/1")
    lines = [{"update": {"_id": "1"}}, {"script": "ctx._source.stock++", "upsert": {field: 1}}, {"delete": {"_id": "2"}}]
    status = c.ask("POST", "/shop/_bulk", lines)[1]["items"][0]["update"]["status"]
    rival.result()
    return status == 409


def body(c):
    with ThreadPoolExecutor(1) as pool:
        assert not any(conflicts(c, pool, "stock") for _ in range(20)), "the control failed"
        count = sum(conflicts(c, pool, f"new{number}") for number in range(20))
    return count and f"{count} of 20 updates got a 409"


Cluster(10400, "--memory", "1G").attack(body)
