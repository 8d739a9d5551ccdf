#!/usr/bin/env python3
"""One damaged segment of a continuous backup's log does harm far beyond the epochs that need it.

If it is the oldest, the last epoch cannot be restored, although that goes on from a later snapshot, and `_continuous` lists nothing.
If it is the newest, the backup never saves another change.
Promised (189, 214; docs/snapshots.md): a covered epoch can be restored, and a backup that cannot go on does so from a new snapshot.
bb576157 passes over both files.
Cause: `sample` in crates/snapshots/src/coverage.rs, and `save` in segments.rs, fail for any damaged segment that they look at.
Control: the same steps without the damage.
"""
from backed_cluster import *


def trial(c, name, place):
    def damage():
        segments = sorted(key for key in list(c.store.files) if key.startswith(f"{name}/log/"))
        if place is not None:
            data, at = c.store.files[segments[place]]
            c.store.files[segments[place]] = (data[: len(data) // 2], at)

    c.repository(name, "s3", continuous=True, snapshot_interval="3s")
    assert c.covers(name, c.load(name, {"1": {"title": "oak table"}}))
    if place == 0:
        # The oldest that any snapshot goes on with.
        first = c.continuous(name)["covered"][0]["from_epoch"]
        place = sum(key.startswith(f"{name}/log/") and int(key.rpartition("/")[2]) < first for key in list(c.store.files)) - 1
        assert c.covers(name, c.load(name, {"1": {"title": "oak desk"}}))
    # The store crashes, and comes back with one file cut short.
    c.store.hook = lambda method, key: (403, "AccessDenied")
    time.sleep(1.5)
    damage()
    c.store.hook = lambda method, key: None
    c.load(name, {"2": {"title": "pine chair"}})
    assert c.snapshot(name, "afterwards")[0] == 200
    if not c.covers(name, c.load(name, {"3": {"title": "ash stool"}}), 45):
        wrong = f"nothing new is covered: {reason(c.continuous(name)['error'])}"
    else:
        status, answer = c.restore(name, name, f"{name}-last")
        wrong = (status != 200 or c.documents(f"{name}-last") != c.documents(name)) and f"the last epoch is not restored: {reason(answer)}"
    c.must("DELETE", f"/_snapshot/{name}")
    return wrong


def body(c):
    control = trial(c, "control", None)
    assert not control, f"the control failed: {control}"
    return "; AND ".join(f"with the {name} damaged, {wrong}" for name, place in [("oldest", 0), ("newest", -1)] if (wrong := trial(c, name, place)))


Backed(13000).attack(body)
