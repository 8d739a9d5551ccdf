#!/usr/bin/env python3
"""Deleting one's own snapshot fails a running restore from the continuous backup, which never named that snapshot.

Promise 192 (docs/snapshots.md): deleting a snapshot frees only what no other needs, and is safe while others are restored.
Promise 189: every epoch that `_continuous` lists is restored. The failure may also call the sound repository damaged.

Cause: `Coverage::origin` (crates/snapshots/src/restore/moment.rs) goes on from the newest snapshot before the epoch, even a client's.
Only the retention waits for restores; `Delete` (delete.rs) does not, and the restore does not fall back on an earlier snapshot.
Control: without the deletion, the restore succeeds. To refuse or delay the deletion would be right too.
"""
import threading
from rig import *


def restore(cluster, name, deletes):
    def write():
        lines = [line for n in range(2000) for line in ({"index": {"_id": str(n)}}, {"by": name})]
        return cluster.must("POST", "/shop/_bulk", lines)["items"][0]["index"]["_epoch"]

    write()
    cluster.must("PUT", f"/_snapshot/vault/{name}?wait_for_completion=true")
    epoch = write()
    assert until(lambda: cluster.must("GET", "/_snapshot/vault/_continuous")["covered"][-1]["to_epoch"] >= epoch, 60)
    request = {"epoch": epoch, "indices": "shop", "rename_pattern": "shop", "rename_replacement": name}
    task = cluster.must("POST", "/_snapshot/vault/_restore?requests_per_second=400", request)["task"]
    assert until(lambda: cluster.must("GET", f"/_tasks/{task}")["task"]["status"]["created"], 30, 0.02)
    if deletes:
        threading.Thread(target=cluster.ask, args=("DELETE", f"/_snapshot/vault/{name}"), daemon=True).start()
    return cluster.must("GET", f"/_tasks/{task}?wait_for_completion=true&timeout=60s").get("error")


def body(cluster):
    cluster.must("PUT", "/shop/_doc/0", {})
    cluster.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault", "continuous": True}})
    assert until(lambda: cluster.must("GET", "/_snapshot/vault/_continuous")["covered"], 60)
    assert not restore(cluster, "control", False), "the control failed"
    say("control: without the deletion, the epoch is restored")
    if error := restore(cluster, "nightly", True):
        return f"the restore of a covered epoch failed: {error['reason']}"


cluster = Cluster(11600)
os.mkdir(f"{cluster.dir}/backups")
cluster.flags = ("--memory", "1G", "--snapshot-folder", f"{cluster.dir}/backups")
cluster.attack(body)
