#!/usr/bin/env python3
"""A document that a client writes during a restore is never found by a multi-field that the index had when it was backed up.

Promised: docs/operations.md: "Clients may write meanwhile"; journal/bugs/t-a-write-during-a-copy-was-never-found.md: "Mapped fields can be written".
Cause: crates/epochal/src/backup/restore.rs, `mappings`: the index goes through its earlier mappings, which lack the multi-field. Gateways refuse only
a key that is unknown, and its parent is known.
Control: the same write after the restore. It passes too if the write is refused.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)
    c.must("DELETE", "/canary")
    c.must("PUT", "/shop", {"mappings": {"properties": {"title": {"type": "text"}}}})
    for _ in range(10):
        c.must("POST", "/shop/_bulk?timeout=60s", [{"index": {}}, {"title": "old table"}] * 5000)
    c.must("PUT", "/shop/_mapping", {"properties": {"title": {"type": "text", "fields": {"raw": {"type": "keyword"}}}}})
    assert c.cli("backup", f"{c.dir}/backup", "--dir", c.dir).returncode == 0
    c.must("DELETE", "/shop")

    restore = subprocess.Popen([c.binary, "restore", f"{c.dir}/backup", "--dir", c.dir])
    assert until(lambda: "title" in str(c.ask("GET", "/shop/_mapping")[1]), 60, 0.01)
    status = c.ask("PUT", "/shop/_doc/during?timeout=60s", {"title": "During"})[0]
    assert restore.wait(120) == 0
    c.must("PUT", "/shop/_doc/after", {"title": "After"})
    count = lambda title: c.must("POST", "/shop/_count", {"query": {"term": {"title.raw": title}}})["count"]
    assert count("After") == 1, "the control failed"
    return status == 201 and count("During") == 0 and "a write got a 201 during the restore, and title.raw does not find it"


Cluster(24000, "--memory", "1G").attack(body)
