#!/usr/bin/env python3
"""A document that a client patches during a restore is never found by a field that it holds, and that the index had mapped when it was backed up.
Nor is one that a client writes with a null for such a field found by its `null_value`.

Promised: docs/operations.md: "Clients may write meanwhile, but until an index is full, a field that its mapping lacks gets a 400";
docs/api.md: "A partial update adds the fields of the whole merged document, and fails if they cannot be added."
Cause: the index goes through its earlier mappings, and is not barred if it has only gained fields (crates/epochal/src/backup/restore.rs, `mappings`).
A gateway then looks only at the patch, not at the merged document (crates/gateway/src/write/patched.rs, `among`), and passes any null (crates/source/src/dynamic.rs, `glance`).
Control: the same writes after the restore. It passes too if the writes are refused.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)
    c.must("DELETE", "/canary")
    c.must("PUT", "/shop", {"mappings": {"dynamic": False, "properties": {"price": {"type": "long"}}}})
    for _ in range(20):
        c.must("POST", "/shop/_bulk?timeout=60s", [{"index": {}}, {"price": 1, "colour": "red"}] * 5000)
    later = {"colour": {"type": "keyword"}, "size": {"type": "keyword", "null_value": "none"}}
    c.must("PUT", "/shop/_mapping", {"properties": later})
    assert c.cli("backup", f"{c.dir}/backup", "--dir", c.dir).returncode == 0
    c.must("DELETE", "/shop")

    def some():
        status, answer = c.ask("GET", "/shop/_search?size=2&q=price:1")
        return status == 200 and [hit["_id"] for hit in answer["hits"]["hits"]]

    def write(patched, new):
        return (c.ask("POST", f"/shop/_update/{patched}?timeout=60s", {"doc": {"price": 2}})[0],
                c.ask("PUT", f"/shop/_doc/{new}?timeout=60s", {"price": 3, "size": None})[0])

    def finds(id, term):
        return c.must("POST", "/shop/_count", {"query": {"bool": {"filter": [{"ids": {"values": [id]}}, {"term": term}]}}})["count"]

    restore = subprocess.Popen([c.binary, "restore", f"{c.dir}/backup", "--dir", c.dir])
    during, after = until(some, 60, 0.01)
    statuses = write(during, "during")
    assert restore.wait(120) == 0
    assert write(after, "after") == (200, 201)
    assert finds(after, {"colour": "red"}) and finds("after", {"size": "none"}), "the control failed"
    defects = []
    if statuses[0] == 200 and not finds(during, {"colour": "red"}):
        defects.append("a patch got a 200 during the restore, and colour:red does not find its document")
    if statuses[1] == 201 and not finds("during", {"size": "none"}):
        defects.append("a null got a 201 during the restore, and its null_value does not find it")
    return "; ".join(defects)


Cluster(24000, "--memory", "1G").attack(body)
