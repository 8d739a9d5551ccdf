#!/usr/bin/env python3
"""The continuous backup's own cleanup deletes the snapshot and the log that a restore of the same cluster is reading. The restore
fails, calls the repository damaged, and deletes what it has loaded. Its epoch can then never be restored.

The epoch was covered when the restore was accepted. With the usual settings this befalls a restore of an epoch that is nearly seven
days old, and with a short retention any restore that takes longer than that.
Promised (189, 192; docs/snapshots.md): a covered epoch can be restored, and deleting is safe beside restores.
Cause: `expire` in crates/snapshots/src/delete.rs goes only by times. A restore leaves no mark like a snapshot's `.begun`.
Control: the same slow restore under a long retention.
"""
from backed_cluster import *

DOCUMENTS = {str(n): {"price": n} for n in range(400)}


def trial(c, name, retention):
    c.load(name, DOCUMENTS)
    c.repository(name, continuous=True, snapshot_interval="3s", retention=retention)
    assert c.covers(name)
    bad = c.load(name, {id: {"price": 0} for id in DOCUMENTS})
    assert c.covers(name, bad)
    request = {"epoch": bad - 1, "indices": name, "rename_pattern": "$", "rename_replacement": "-before"}
    task = c.must("POST", f"/_snapshot/{name}/_restore?requests_per_second=16", request)["task"]
    end = c.must("GET", f"/_tasks/{task}?wait_for_completion=true&timeout=60s")
    c.must("DELETE", f"/_snapshot/{name}")
    return reason(end) if "error" in end else c.documents(f"{name}-before") != DOCUMENTS and "the documents differ"


def body(c):
    control = trial(c, "control", "1h")
    assert not control, f"the control failed: {control}"
    return trial(c, "shop", "6s")


Backed(13000).attack(body)
