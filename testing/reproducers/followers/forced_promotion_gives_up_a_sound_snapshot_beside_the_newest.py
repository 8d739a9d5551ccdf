#!/usr/bin/env python3
"""A forced promotion throws away all that lies beyond a gap if the source's newest snapshot was deleted, though an earlier one and the log have it all.

Promised (row 352, docs/disaster-recovery.md): the follower has "the last [epoch] that the continuous backup could restore. If that lies beyond a gap,
it first loads the later snapshot." No file is damaged here: an operator has deleted one snapshot through the API.

Cause: the beacon still names the deleted snapshot (`check_base` is content with the earlier one). `later_beacon` and `unlit_beacon`
(snapshots/src/follow) look only at snapshots that are later than `progress.beacon.epoch`, so `fall_back` takes the old sync point.

Control: the snapshot is not deleted.
"""
from follow_common import *


def trial(name, deletes):
    source = site()
    source.register(name, continuous=True)
    source.saves(epoch := source.write("shop", 0, {}), name)
    follower = follower_of(name)
    follower.reaches(epoch)
    follower.must("POST", f"{REPLICATION}/_pause", {})
    source.register(name)
    assert until(lambda: "continuous backup" not in str(source.must("GET", "/_tasks?detailed")), 20)
    source.write("shop", 1, {})
    lit = lambda: json.loads(next(Path(BUCKET).glob(f"{name}/sources/*")).read_text())["body"]["snapshot"]
    seen = {lit()}
    source.register(name, continuous=True, snapshot_interval="10s")
    assert until(lambda: seen.add(lit()) or len(seen) == 3, 90), seen
    source.register(name, continuous=True, snapshot_interval="1h")
    time.sleep(13)
    if deletes:
        source.must("DELETE", f"/_snapshot/{name}/{lit()}")
    for id in range(2, 101):
        epoch = source.write("shop", id, {})
    source.saves(epoch, name)
    time.sleep(8)
    source.remove()
    say("promotion:", follower.ask("POST", f"{REPLICATION}/_stop?timeout=40s", {"force": True}), "; the last write had", epoch)
    kept = len(follower.ids("shop"))
    request = {"epoch": epoch, "indices": "shop", "rename_pattern": ".+", "rename_replacement": "restored"}
    follower.must("POST", f"/_snapshot/{name}/_restore?wait_for_completion=true", request)
    assert len(follower.ids("restored")) == 101
    say(f"the successor has {kept} documents, and a restore gives 101")
    follower.remove()
    return kept


def body():
    assert trial("calm", False) == 101
    kept = trial("vault", True)
    return kept != 101 and f"the successor has {kept} of the 101 documents that the repository restores"


judge(body)
