#!/usr/bin/env python3
"""At cluster version 6, a restore gives the backup's version to what a client wrote with a lower external version, so the document stays stale for good.

A feed is replayed from an earlier offset while the restore runs, as external versions allow. Its later writes then get 409s, and the restore exits with 0.
Promised: docs/switching.md: "Each document keeps its id, its `_version`"; docs/operations.md: "Clients may write meanwhile"; a higher external version wins.
Cause: `follow_clients` (crates/epochal/src/import/loader.rs) writes any source that it finds again, with the backup's version.
Control: the same with `--no-deletes-meanwhile`, which writes each document once.
"""
import random
from rig import *

DOCUMENTS = 20_000


def body(c):
    def feed(ids, version):
        action = lambda id: {"index": {"_id": str(id), "version": version, "version_type": "external"}}
        status, answer = c.ask("POST", "/shop/_bulk?timeout=60s", [line for id in ids for line in (action(id), {"price": version})])
        assert status == 200, answer

    def feed_all(version):
        for first in range(0, DOCUMENTS, 5000):
            feed(range(first, first + 5000), version)

    assert until(c.takes_writes, 30)
    c.must("DELETE", "/canary")
    feed_all(50)
    assert c.cli("backup", f"{c.dir}/backup", "--dir", c.dir).returncode == 0

    def stale(*flags):
        c.must("DELETE", "/shop")
        command = subprocess.Popen([c.binary, "restore", f"{c.dir}/backup", "--dir", c.dir, *flags], stderr=subprocess.DEVNULL)
        assert until(lambda: "price" in str(c.ask("GET", "/shop/_mapping")[1]), 60, 0.01)
        end = time.time() + 120
        while command.poll() is None and time.time() < end:
            feed(random.sample(range(DOCUMENTS), 200), 10)
        assert command.wait(10) == 0
        feed_all(50)
        hits = c.must("POST", "/shop/_search", {"query": {"term": {"price": 10}}, "version": True})["hits"]
        say(f"{flags}: {hits['total']['value']} documents are stale after the whole feed")
        return hits["hits"]

    assert not stale("--no-deletes-meanwhile"), "the control failed"
    if hits := stale() or stale():
        return f"{hits[0]['_source']}, which was written with version 10, has version {hits[0]['_version']}, and the write of version 50 is refused"


os.environ["EPOCHAL_MAX_VERSION"] = "6"
Cluster(24000, "--memory", "1G").attack(body)
