#!/usr/bin/env python3
"""A forced promotion stays before a gap, although the repository restores a later epoch, and so loses all writes of the gap.

Promised (docs/disaster-recovery.md, row 352): the follower gets "the last [epoch] that the continuous backup could restore. If that lies beyond
a gap, it first loads the later snapshot."

Trigger: the source is lost within a second after the first snapshot beyond a gap has become a SUCCESS. Here the gap is made by turning the
backup off and on. Cause: a follower knows of snapshots only by `sources/CLUSTER`, which the backup's job writes at its next turn
(`light_beacon`), whereas a restore goes by the manifests. `see_to_promotion` takes `Outlook::Gap` as leave to promote.

Control: the source is lost three seconds later.
"""
from follow_common import *


def trial(name, pause):
    source = site()
    source.register(name, continuous=True)
    source.saves(epoch := source.write("shop", "before", {}), name)
    follower = follower_of(name)
    follower.reaches(epoch)
    source.register(name)
    assert until(lambda: "continuous backup" not in str(source.must("GET", "/_tasks?detailed")), 20)
    for number in range(100):
        source.write("shop", number, {})
    whole = lambda: sum(it["state"] == "SUCCESS" for it in source.must("GET", f"/_snapshot/{name}/_all")["snapshots"])
    before = whole()
    source.register(name, continuous=True)
    assert until(lambda: whole() > before, 60, 0.02)
    time.sleep(pause)
    source.kill(*source.nodes())
    say(follower.surely("promote", "--force"))
    copy = {"indices": "shop", "rename_pattern": ".+", "rename_replacement": "saved"}
    restored = follower.must("POST", f"/_snapshot/{name}/_restore?wait_for_completion=true", copy)["snapshot"]["epoch"]
    counts = len(follower.ids("shop")), len(follower.ids("saved"))
    say(f"the successor has {counts[0]} documents, and the backup's last epoch, {restored}, has {counts[1]}")
    follower.remove()
    return counts


def body():
    assert trial("control", 3) == (101, 101)
    kept, saved = trial("vault", 0)
    return kept < saved and f"the forced promotion has kept {kept} of the {saved} documents that the continuous backup restores"


judge(body)
