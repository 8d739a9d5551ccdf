#!/usr/bin/env python3
"""A healthy snapshot is listed as FAILED, "its task has ended", while it begins. It then ends as SUCCESS.

So a monitor that polls the list raises false alarms, and a tool that deletes failed snapshots stops good ones.
Promised (193; docs/snapshots.md): FAILED is for a snapshot that could not finish, and that cannot be restored.
Cause: `Create::begin` in crates/snapshots/src/create.rs writes the `.begun` file before the job has a record, and `describe` in
endpoints.rs takes such a file without a task for dead. It also reads the tasks before the files, so it misses one that begins in between.
Control: the list has no FAILED before or after. The store takes 30 ms for a call, and never fails.
"""
from backed_cluster import *


def body(c):
    c.load("shop", {"1": {"title": "oak table"}})
    c.repository("vault", "s3")
    c.store.hook = lambda *_: time.sleep(0.03)
    failed = lambda: {it["snapshot"] for it in c.must("GET", "/_snapshot/vault/_all", via="b1")["snapshots"] if it["state"] == "FAILED"}
    taker = threading.Thread(target=lambda: [c.snapshot("vault", f"s{n}") for n in range(10)])
    taker.start()
    seen = set()
    while taker.is_alive():
        seen |= failed()
    states = [it["state"] for it in c.must("GET", "/_snapshot/vault/_all")["snapshots"]]
    assert states == ["SUCCESS"] * 10, "the control failed"
    return seen and f"{len(seen)} of 10 snapshots that succeeded were listed as FAILED meanwhile"


Backed(13000).attack(body)
