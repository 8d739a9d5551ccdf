#!/usr/bin/env python3
"""Restoring a document of millions of postings, which only larger nodes would have let grow so, takes small ones past their `--memory`.

Promised: docs/sizing.md: a node keeps within `--memory`.

Cause: all of a version's postings are made and applied in one epoch, and a restore takes whatever any cluster can have
accepted (replica/src/partition/edit.rs). The number of groups plays no part.
"""
from rig import *
import threading

MEMORY = 768 << 20


def body(cluster):
    text = {"type": "text"}
    cluster.must("PUT", "/shop", {"mappings": {"properties": {"text": {**text, "fields": {f"f{n}": text for n in range(24)}}}}})
    lines = [{"index": {"_id": "1"}}, {"text": " ".join(f"w{n}" for n in range(400_000))}]
    sender = threading.Thread(target=lambda: cluster.ask("POST", "/_epochal/restore/shop?timeout=60s", lines))
    sender.start()
    peak = 0
    while sender.is_alive() and peak <= MEMORY:
        peak = max(peak, *map(cluster.memory, cluster.nodes()))
        time.sleep(0.02)
    if peak > MEMORY:
        return f"a node with --memory of {MEMORY >> 20} MB took {peak >> 20} MB"
    assert cluster.must("GET", "/shop/_count")["count"] == 1


Cluster(14480, "--nodes", "3", "--memory", "768M").attack(body)
