#!/usr/bin/env python3
"""On small nodes, the restore of a snapshot with a dozen documents of some megabytes never ends, and never fails. It writes the
first few again and again, and stays at 0 documents. The same cluster took those documents from a client, and took the snapshot.

Promised (137, 188; docs/snapshots.md, docs/api.md, Tasks): a snapshot fits a cluster of any size, and a task fails after ten minutes without progress.
Cause: `load::snapshot` in crates/snapshots/src/restore/load.rs sends eight pieces at once, however large, which is more than the gateway
lets wait. `write_batch` gives up after eight tries in 5 s, while its own siblings still hold the room, and then the whole step begins again.
Each such round also renews the task's patience.
Control: a client writes the same documents one by one. The restore is given four times as long.
"""
from backed_cluster import *

COUNT = 12


def body(c):
    c.must("PUT", "/manuals", {"mappings": {"dynamic": False}})
    began = time.time()
    for n in range(COUNT):
        c.must("PUT", f"/manuals/_doc/{n}?timeout=60s", {"text": "x" * 5_000_000})
    seconds = time.time() - began
    say(f"the control wrote them in {seconds:.0f} s")
    c.repository("vault")
    assert c.snapshot("vault", "monday")[0] == 200
    task = c.must("POST", "/_snapshot/vault/monday/_restore", {"rename_pattern": "$", "rename_replacement": "-copy"})["task"]
    look, patience = lambda: c.must("GET", f"/_tasks/{task}?timeout=30s"), max(80, 4 * seconds)
    if not until(lambda: look()["completed"], patience, 1):
        return f"after {patience:.0f} s the restore is at {look()['task']['status']}"
    return reason(look()) if "error" in look() else c.count("manuals-copy") != COUNT and "documents are missing"


Backed(13000, "--memory", "768M", "--partitions", "1").attack(body)
