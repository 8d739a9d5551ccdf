#!/usr/bin/env python3
"""Restoring one of the costliest documents into many groups takes a small node past its `--memory`.

Promised: docs/sizing.md: a node keeps within `--memory`.

Cause: every group gets all of a document's covered values in one epoch, and a restore waives what more groups add to its
price (replica/src/partition/edit.rs). One group accepts this document as a new one.
"""
from rig import *
import threading

MEMORY = 768 << 20


def body(cluster):
    fields = {"tags": {"type": "keyword"}, "sizes": {"type": "long"}}
    cluster.must("PUT", "/shop", {"mappings": {"properties": fields}})
    document = {"tags": [f"t{n}" for n in range(350_000)], "sizes": list(range(1_000_000))}
    lines = [{"index": {"_id": "1"}}, document]
    sender = threading.Thread(target=lambda: cluster.ask("POST", "/_epochal/restore/shop?timeout=60s", lines))
    sender.start()
    peak = 0
    while sender.is_alive() and peak <= MEMORY:
        peak = max(peak, *map(cluster.memory, cluster.nodes()))
        time.sleep(0.02)
    if peak > MEMORY:
        return f"a node with --memory of {MEMORY >> 20} MB took {peak >> 20} MB"
    assert cluster.must("GET", "/shop/_count")["count"] == 1


Cluster(14460, "--nodes", "3", "--groups", "32", "--memory", "768M").attack(body)
