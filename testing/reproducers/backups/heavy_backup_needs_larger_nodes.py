#!/usr/bin/env python3
"""A backup whose mappings weigh over a sixteenth of the nodes' --memory cannot be restored into them.

Promised: `restore` loads a backup "into a cluster of any size" (docs/commands.md).
Cause: every node holds all mappings, several times over while they change. Version 6 did not limit them.
The header `Epochal-Restoring` stands in for version 6 here.
"""
from rig import *


def body(large):
    mappings = {"properties": {f"{n:0250}": {"type": "long"} for n in range(990)}}
    assert until(large.takes_writes, 30)
    for number in range(100):
        large.must("PUT", f"/wide-{number}?timeout=60s", {"mappings": mappings}, headers={"Epochal-Restoring": "true"})
    saved = large.cli("backup", "--url", large.nodes()["a1"]["url"], f"{large.dir}/backup")
    assert saved.returncode == 0, saved.stderr
    small = Cluster(0, "--memory", "768M")
    small.port = large.port + 10
    large.kill(*large.nodes())

    def restore(_):
        restored = small.cli("restore", "--url", small.nodes()["a1"]["url"], f"{large.dir}/backup")
        assert restored.returncode == 0 or "--memory" in restored.stderr, restored.stderr
        return restored.returncode and restored.stderr.strip()

    small.attack(restore)


Cluster(27640, "--memory", "2G").attack(body)
