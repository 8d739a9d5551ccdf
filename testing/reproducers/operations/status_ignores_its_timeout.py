#!/usr/bin/env python3
"""While a node is silent, the status and the tables of nodes and shards answer after their `timeout`.

Promised (70): "A running gateway answers every request within its `timeout`".
Cause: `Gateway::status` in `gateway/status/mod.rs` waits its own `PATIENCE` of 300 ms, and is not given the deadline.
Control: the same with no fault, and `_cluster/health`.
"""
from rig import *

PATHS = ["/_epochal/status", "/_nodes", "/_cat/nodes", "/_cat/health", "/_cat/shards", "/_cat/indices", "/_cluster/health", "/metrics"]


def body(c):
    def late():
        def took(path):
            began = time.time()
            c.ask("GET", f"{path}?timeout=100ms")
            return round(time.time() - began, 2)
        return {path: least for path in PATHS if (least := min(took(path) for _ in range(3))) > 0.2}

    c.must("PUT", "/shop/_doc/1?timeout=30s", {"n": 1})
    assert not late(), "the control failed"
    c.signal("c1", signal.SIGSTOP)
    if times := late():
        return f"with a timeout of 0.1 s, these took {times}"


Cluster(24510, "--memory", "1G").attack(body)
