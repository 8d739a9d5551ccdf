#!/usr/bin/env python3
"""The backup of an index that has 64 settings and 300 fields cannot be restored.

Promised (137): a restore gives back every document.
Cause: `suspend_limits` in `snapshots/mappings.rs` adds `mapping.total_fields.limit`, which is one setting more than an index keeps.
Control: 63 settings.
"""
from rig import *


def refusal(cluster, count):
    settings = {f"similarity.s{n}.type": "BM25" for n in range(count)}
    cluster.must("PUT", "/shop", {"settings": settings, "mappings": {"properties": {f"f{n}": {"type": "long"} for n in range(300)}}})
    cluster.must("PUT", "/shop/_doc/1", {"f1": 1})
    with tempfile.TemporaryDirectory() as folder:
        assert cluster.cli("backup", folder, "--dir", cluster.dir).returncode == 0
        cluster.must("DELETE", "/shop")
        done = cluster.cli("restore", folder, "--dir", cluster.dir)
    cluster.ask("DELETE", "/shop")
    return done.returncode and done.stderr.strip()


def body(cluster):
    assert not refusal(cluster, 63), "the control failed"
    return refusal(cluster, 64)


Cluster(11200).attack(body)
