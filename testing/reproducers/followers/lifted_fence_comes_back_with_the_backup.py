#!/usr/bin/env python3
"""A cluster whose fence was lifted stops all writes again as soon as its repository is registered again, though its successor is gone.

Promised (docs/disaster-recovery.md, row 442): "To have a fenced cluster take writes again, delete its continuous repository, and run
`epochal promote --force`". No page says that this repository must never be used again, or names `successors/`. The registration gets a 200.

Cause: the forced claim stays in `successors/CLUSTER`, and `LiftFence` keeps no record of the claim that it has overruled.

Control: the backup is turned on in another location.
"""
from follow_common import *


def body():
    source = site()
    source.register(continuous=True)
    source.saves(source.write("shop", 1, {}))
    follower = follower_of()
    follower.surely("promote", "--force")
    assert until(lambda: source.replication()["status"] == "FENCED", 20)
    follower.remove()
    source.must("DELETE", "/_snapshot/vault")
    assert until(lambda: source.run("promote", "--force").returncode == 0, 20)
    source.register("other", continuous=True)
    source.saves(source.write("shop", 2, {}), "other")
    assert not until(lambda: not source.takes_writes(), 5)
    source.register(continuous=True)
    return until(lambda: not source.takes_writes(), 10) and f"no write is taken, and the cluster is {source.replication()}"


judge(body)
