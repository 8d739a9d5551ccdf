#!/usr/bin/env python3
"""Old and new gateways answer `exists` of an object inside a `flat_object` differently at one epoch, and a scroll that meets both ends early.

Promised (23, 139): every result is the query on the whole collection at one epoch, and a cluster upgrades with its points in time.
Cause: `Key::exists` (crates/dsl/src/query/flat.rs) has the new meaning whatever the cluster version.
It shows only if PREVIOUS names the last release. CONTROL=1 names a key with a value.
"""
from rig import *

QUERY = {"exists": {"field": "specs.size.width" if os.environ.get("CONTROL") else "specs.size"}}


def body(c):
    c.must("PUT", "/shop", {"mappings": {"properties": {"specs": {"type": "flat_object"}}}})
    c.must("POST", "/shop/_bulk", [line for n in range(30) for line in ({"index": {"_id": str(n)}}, {"specs": {"size": {"width": n}}})])
    pit = c.must("POST", "/shop/_search/point_in_time?keep_alive=5m")["pit_id"]

    def total(via):
        answer = c.must("POST", "/_search", {"pit": {"id": pit}, "query": QUERY}, via=via)
        return answer["hits"]["total"]["value"], answer["epoch"]

    before = total("a1")
    page = c.must("POST", "/shop/_search?scroll=5m", {"size": 10, "query": QUERY})
    promised, seen = page["hits"]["total"]["value"], 0
    c.binary = NEW
    assert c.command("restart", "a1").returncode == 0
    while page["hits"]["hits"]:
        seen += len(page["hits"]["hits"])
        page = c.must("POST", "/_search/scroll", {"scroll": "5m", "scroll_id": page["_scroll_id"]})
    wrong = []
    if not before == total("a1") == total("b1"):
        wrong.append(f"under one point in time, (hits, epoch) were {before}, and are {total('a1')} at the new gateway and {total('b1')} at an old one")
    if seen != promised:
        wrong.append(f"a scroll ended with a 200 after {seen} of its {promised} hits")
    return "; ".join(wrong)


cluster = Cluster(25700, "--memory", "1G")
NEW, cluster.binary = cluster.binary, os.environ.get("PREVIOUS", cluster.binary)
cluster.attack(body)
