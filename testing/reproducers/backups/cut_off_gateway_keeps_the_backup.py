#!/usr/bin/env python3
"""If the one gateway that runs the continuous backup loses its way to the store, it keeps the task. The other gateways reach the store,
but save nothing. Failures are counted, and after ten minutes the backup has a gap although the store was never away.

Promised (189, 191, 266; docs/snapshots.md): every change is saved, tasks go on without their gateway, and a gap takes a store that is away.
Cause: `Continuous::fail` in crates/snapshots/src/continuous.rs always goes on, and the heartbeat in crates/jobs/src/run.rs keeps the lease.
Control: once that gateway is killed, another saves the write within seconds.
"""
from backed_cluster import *


def body(c):
    # An access key of its own lets the store tell this gateway's connections from the others'.
    # It is in a file of its own, since every gateway reads its file again each second.
    shared, own, settings = f"{c.home}/s3.toml", f"{c.home}/first.toml", f"{c.dir}/config/a1.toml"
    clients, before = open(shared).read().replace('"a"', '"first"'), open(settings).read()
    assert shared in before and "first" in clients
    open(os.open(own, os.O_WRONLY | os.O_CREAT, 0o600), "w").write(clients)
    open(settings, "w").write(before.replace(shared, own))
    c.kill("a1"), c.start("a1")
    assert until(c.is_green, 30)
    c.repository("vault", "s3", continuous=True)
    assert c.covers("vault", c.load("shop", {"1": {"n": 1}}))
    c.store.cut_off.add("first")
    epoch = c.load("shop", {"2": {"n": 2}})
    if c.covers("vault", epoch, 90, via="b1"):
        return None
    c.kill("a1")
    assert c.covers("vault", epoch, 30, via="b1"), "the control failed"
    return "a write was not saved for 90 s, while two of the three gateways reached the store"


Backed(13000).attack(body)
