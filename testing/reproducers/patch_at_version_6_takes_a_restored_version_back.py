#!/usr/bin/env python3
"""At cluster version 6, a patch of a document that a restore has just brought leaves it at version 2 for good, whatever its backup had.

A stale write with an external version then replaces it. A copy does the same, and fails for those documents and gives no aliases.
Promised: docs/switching.md: "Each document keeps its id, its `_version`"; docs/operations.md: "Clients may write meanwhile".
Cause: crates/epochal/src/import/loader.rs, `send_all`: the document is created with version 1 and numbered by its `_seq_no`, which a patch in between changes.
Control: the same with `--no-deletes-meanwhile`, which writes each document once.
"""
import random
from rig import *

DOCUMENTS, VERSION = 20_000, 50


def body(c):
    assert until(c.takes_writes, 30)
    c.must("DELETE", "/canary")
    action = lambda id: {"index": {"_id": str(id), "version": VERSION, "version_type": "external"}}
    for first in range(0, DOCUMENTS, 5000):
        c.must("POST", "/shop/_bulk?timeout=60s", [line for id in range(first, first + 5000) for line in (action(id), {"price": 50, "views": 0})])
    assert c.cli("backup", f"{c.dir}/backup", "--dir", c.dir).returncode == 0

    def lowered(*flags):
        c.must("DELETE", "/shop")
        command = subprocess.Popen([c.binary, "restore", f"{c.dir}/backup", "--dir", c.dir, *flags], stderr=subprocess.DEVNULL)
        assert until(lambda: "price" in str(c.ask("GET", "/shop/_mapping")[1]), 60, 0.01)
        patched, end = set(), time.time() + 120
        while command.poll() is None and time.time() < end:
            ids = random.sample(range(DOCUMENTS), 200)
            status, answer = c.ask("POST", "/shop/_bulk", [line for id in ids for line in ({"update": {"_id": str(id)}}, {"doc": {"views": 1}})])
            patched |= {item["update"]["_id"] for item in answer["items"] if item["update"]["status"] == 200} if status == 200 else set()
        assert command.wait(10) == 0 and patched
        low = [it for it in c.must("POST", "/shop/_mget", {"ids": list(patched)})["docs"] if it["_version"] < VERSION]
        say(f"{flags}: {len(low)} of {len(patched)} patched documents have a version below {VERSION}")
        return low

    assert not lowered("--no-deletes-meanwhile"), "the control failed"
    if low := lowered() or lowered():
        status, _ = c.ask("PUT", f"/shop/_doc/{low[0]['_id']}?version=10&version_type=external", {"price": 10})
        return f"{low[0]['_source']} has version {low[0]['_version']}, and a stale write of version 10 got a {status}"


os.environ["EPOCHAL_MAX_VERSION"] = "6"
Cluster(24000, "--memory", "1G").attack(body)
