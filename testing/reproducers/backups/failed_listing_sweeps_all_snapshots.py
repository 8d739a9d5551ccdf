#!/usr/bin/env python3
"""If the store answers the listing of `snapshots/` with an error inside a 200, a cleanup takes that for an empty repository
and deletes the data of every snapshot. They go on showing as SUCCESS.

Promised (192, 268; docs/snapshots.md): `_cleanup` deletes only the objects that nothing names.
Cause: `sweep` in crates/snapshots/src/delete.rs deletes whatever `Store::roots` does not name, and nothing shows that a listing is
whole. The library reads any XML as an empty last page. In a folder, it leaves out each file that it cannot `stat`.
Control: the same error with the status 500.
"""
from backed_cluster import *

DOCUMENTS = {str(n): {"title": f"oak table {n}"} for n in range(200)}


def trial(c, name, status):
    c.repository(name, "s3")
    assert c.snapshot(name, "monday", indices="shop")[0] == 200
    c.store.hook = lambda method, key: (status, "InternalError") if method == "LIST" and key.endswith("snapshots/") else None
    cleaned = c.ask("POST", f"/_snapshot/{name}/_cleanup?timeout=40s")
    c.store.hook = lambda *_: None
    status, answer = c.restore(f"{name}/monday", "shop", name)
    if status != 200 or c.documents(name) != DOCUMENTS:
        return f"the cleanup answered {cleaned}, and the snapshot is lost: {reason(answer)}"


def body(c):
    c.load("shop", DOCUMENTS)
    assert not trial(c, "control", 500), "the control failed"
    return trial(c, "vault", 200)


Backed(13000).attack(body)
