#!/usr/bin/env python3
"""After a repository's disk has been replaced, its continuous backup looks healthy again, but none of its log can be restored.
New snapshots do not cure that. It lasts until some mapping, setting, alias, template or script happens to change.

The backup says that `repository.json` is missing, and so the operator sends the same definition again, which sets the empty folder up.
From the next snapshot on, `_continuous` lists epochs as covered, with no error. But the restore that brings a lost cluster back fails.
Promised (189, 263, 264; docs/snapshots.md): every covered epoch can be restored, and by default the last one.
Cause: the job goes on with its old stream, as `put_repository` in crates/snapshots/src/endpoints.rs keeps its `run`. `save_segment` in
continuous.rs remembers that it has uploaded the definitions, and has each new segment name that object, which was on the old disk.
Control: the same steps, but the repository is deleted before it is defined again. A refusal of the second definition is accepted too.
"""
from backed_cluster import *


def trial(c, name, deletes_first):
    definition = {"type": "fs", "settings": {"location": name, "continuous": True, "snapshot_interval": "5s"}}
    c.load(name, {"first": {"n": 1}})
    c.must("PUT", f"/_snapshot/{name}", definition)
    assert c.covers(name)
    os.rename(f"{c.folder}/{name}", f"{c.home}/broken-{name}")
    assert until(lambda: c.continuous(name)["error"], 10)
    deletes_first and c.must("DELETE", f"/_snapshot/{name}")
    if c.ask("PUT", f"/_snapshot/{name}", definition)[0] != 200:
        return deletes_first and "it was refused"
    for n in range(75):
        epoch = c.load(name, {str(n): {"n": n}})
        time.sleep(0.2)
    # No snapshot is to be of the very last epoch.
    definition["settings"]["snapshot_interval"] = "1h"
    c.must("PUT", f"/_snapshot/{name}", definition)
    time.sleep(7)
    assert c.covers(name, c.load(name, {"last": {"n": 1}}), 60)
    state, snapshots = c.continuous(name), c.must("GET", f"/_snapshot/{name}/_all")["snapshots"]
    status, answer = c.restore(name, name, f"{name}-last")
    c.must("DELETE", f"/_snapshot/{name}")
    if status != 200 or c.count(f"{name}-last") != 77:
        return f"after {len(snapshots)} new snapshots the backup shows {state}, but {reason(answer)}"


def body(c):
    control = trial(c, "control", True)
    assert not control, f"the control failed: {control}"
    return trial(c, "shop", False)


Backed(13000).attack(body)
