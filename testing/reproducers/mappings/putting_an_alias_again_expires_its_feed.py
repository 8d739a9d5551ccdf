#!/usr/bin/env python3
"""Putting an alias again, unchanged, makes `GET /{alias}/_changes?after=EPOCH` a 410 some seconds later, though every change is kept.

The reason says that the alias "has come to stand for this index after" that epoch, which is false. bb576157 gives the changes. So a reader that scans a
point in time and goes on after its epoch, as the guide says, must scan anew whenever an application makes sure of its alias at its start.

Promised (214): a program that follows a release's documents keeps working, unless the changelog gives an upgrade step.
Cause: `has_meant` in `gateway/read/changes.rs` goes by the catalog's links. An unchanged alias gets a new link, and the old one is pruned.
Control: a second alias, which is not put again.
"""
from rig import *


def body(cluster):
    cluster.must("PUT", "/shop-1", {"settings": {"index.changes": "after"}, "aliases": {"shop": {}, "control": {}}})
    epoch = cluster.must("PUT", "/shop/_doc/1", {"n": 0})["_epoch"]
    cluster.must("PUT", "/shop-1/_alias/shop")
    for n in range(30):
        cluster.must("PUT", "/shop/_doc/1", {"n": n})
        status, answer = cluster.ask("GET", f"/shop/_changes?after={epoch}")
        assert len(cluster.must("GET", f"/control/_changes?after={epoch}")["changes"]) == n + 1, "the control failed"
        if status != 200:
            return f"{status}: {answer['error']['reason']}"
        time.sleep(1)


Cluster(11200).attack(body)
