#!/usr/bin/env python3
"""While a follower loads a new snapshot, the health of an index that answers is red, and `salvage` takes its half-filled indexes for whole ones.

Promised (docs/disaster-recovery.md): meanwhile it answers from its last epoch. `salvage` says what may be missing.
Trigger: the source's log has a gap, and the next snapshot is damaged, so the load stands still.
Control: before that, the index is green, and one that does not exist is red.
"""
from follow_common import *


def body():
    source = site()
    source.write("first", 0, {})
    source.write("shop", 0, {})
    source.register(continuous=True)
    source.saves()
    follower = follower_of()
    health = lambda name: follower.ask("GET", f"/_cluster/health/{name}")[1]["status"]
    assert until(lambda: health("shop") == "green", 20) and health("none") == "red"
    follower.must("POST", f"{REPLICATION}/_pause", {})
    source.register()
    assert until(lambda: "continuous backup" not in str(source.must("GET", "/_tasks?detailed")), 20)
    epoch = source.write("shop", 1, {})
    beacon = next(Path(BUCKET).glob("vault/sources/*"))
    before = beacon.read_text()
    source.register(continuous=True)
    source.saves(epoch)
    assert until(lambda: beacon.read_text() != before, 20)
    source.kill(*source.nodes())
    for path in Path(BUCKET).glob("vault/objects/*/*"):
        if path.name != "anchor":
            path.write_text("?")
    follower.must("POST", f"{REPLICATION}/_resume", {})
    assert until(lambda: "objects" in str(follower.replication()["reason"]), 40), follower.replication()
    assert follower.ids("shop", "?min_epoch=0") == ["0"] and health("none") == "red"
    wrong = [f"the index that answers is {health('shop')}"] * (health("shop") != "green")
    follower.kill(*follower.nodes())
    said = follower.cli("salvage", f"{follower.dir}/salvaged", *map(follower.data, follower.nodes())).stdout
    return "; ".join(wrong + [f"salvage says only {said!r}"] * ("follower" not in said))


judge(body)
