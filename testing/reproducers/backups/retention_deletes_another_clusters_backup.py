#!/usr/bin/env python3
"""One cluster's retention deletes the whole continuous backup of another cluster in the same location, and nothing says so.

The first cluster has the usual retention of seven days. A second one, such as a copy for staging that was given the same repository,
has a short one. Soon the first has no snapshot left, none of its epochs can be restored, and its `_continuous` is running without an error.
Promised (267, 268; docs/snapshots.md): every epoch can be restored for `retention`.
Cause: `expire` in crates/snapshots/src/delete.rs picks one base among all streams, and deletes every older snapshot whose name
begins with `continuous-`, whatever its `head.cluster`.
Control: the second cluster backs up to a location of its own. A refusal of the second repository is accepted too.
"""
from backed_cluster import *


def trial(c, staging, name, place):
    epoch = c.load(name, {"1": {"title": "oak table"}})
    c.repository(name, continuous=True)
    assert c.covers(name)
    epoch = c.load(name, {"2": {"title": "pine chair"}})
    assert c.covers(name, epoch)
    base = c.must("GET", f"/_snapshot/{name}/_all")["snapshots"][0]["snapshot"]
    settings = {"location": place, "continuous": True, "retention": "4s", "snapshot_interval": "2s"}
    if staging.ask("PUT", "/_snapshot/vault", {"type": "fs", "settings": settings})[0] == 200:
        time.sleep(15)
        staging.must("DELETE", "/_snapshot/vault")
    state, failures = c.continuous(name), c.failures()
    status, answer = c.restore(f"{name}/{base}", name, f"{name}-then", epoch=epoch)
    if status != 200:
        status, answer = c.restore(name, name, f"{name}-then", epoch=epoch)
    if status != 200 or c.count(f"{name}-then") != 2:
        return (f"epoch {epoch} is 15 s old, the retention is 7d, and it is gone: {reason(answer)}. The backup showed running "
                f"{state['running']}, the error {state['error']} and {failures:.0f} failures")


def body(c):
    staging = Backed(0, "--after-epoch", "1000000", beside=c)
    staging.up()
    staging.load("trial", {"1": {"n": 1}})
    assert not trial(c, staging, "control", "elsewhere"), "the control failed"
    say("the control held")
    return trial(c, staging, "shop", "shop")


Backed(13000).attack(body)
