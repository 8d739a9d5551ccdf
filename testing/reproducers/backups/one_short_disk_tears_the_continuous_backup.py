#!/usr/bin/env python3
"""Promises 189 and 266: a continuous backup saves every change, and "the cluster keeps changes until they are saved".
troubleshooting.md, of a node that is short of space: "One such node changes nothing".
Trigger: one node of three has less than its reserve free, and an index has a feed of changes. The store is sound, and health is green.
Cause: its partitions propose DropVolumes for all three replicas, even for changes that are under a second old.
Control: CONTROL=1 leaves the disk large. With SWITCH=1 it judges a live reindex instead. It needs root and `unshare`.
"""
import os, sys
if not os.environ.get("HAS_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})
from backed_cluster import *


def backup(c, edit):
    c.repository("vault", continuous=True)
    assert c.covers("vault", seconds=60) or not os.environ.get("CONTROL")
    epochs, end = [], time.time() + 60
    while time.time() < end:
        epochs.append(edit())
    c.covers("vault", epochs[-1], 15)
    state = c.continuous("vault")
    lost = [it for it in epochs if not any(part["from_epoch"] <= it <= part["to_epoch"] for part in state["covered"])]
    snapshots = len(c.must("GET", "/_snapshot/vault/_all")["snapshots"])
    say(len(state["covered"]), "ranges,", snapshots, "snapshots, error:", state["error"])
    if lost:
        say(reason(c.restore("vault", "shop", "before", epoch=lost[len(lost) // 2])[1])[:200])
        return f"{len(lost)} of {len(epochs)} acknowledged epochs cannot be restored, and {snapshots} snapshots were taken in a minute"


def switch(c, edit):
    body = {"source": {"index": "shop"}, "dest": {"index": "shop-2"}, "delete_source": True}
    task = c.must("POST", "/_reindex/_switch?wait_for_completion=false&requests_per_second=300", body)["task"]
    seen = []
    until(lambda: (edit(), seen.append(c.must("GET", f"/_tasks/{task}")), seen[-1]["completed"])[2], 180, 0)
    created = [it["task"]["status"]["created"] for it in seen]
    restarts = sum(later < earlier for earlier, later in zip(created, created[1:]))
    if not seen[-1].get("response", {}).get("switched"):
        return f"a switch of 70 s has not ended after 180. It began again {restarts} times, and never had over {max(created)} of 20,000 documents"


def body(c):
    disk = c.data("c1")
    c.kill("c1")
    subprocess.run(f"mv {disk} {disk}.old && mkdir {disk} && mount -t tmpfs -o size=4G tmpfs {disk} && cp -a {disk}.old/. {disk}", shell=True, check=True)
    try:
        c.start("c1")
        assert until(c.is_green, 30)
        c.must("PUT", "/shop", {"mappings": {"dynamic": False}, "settings": {"index.changes": "after"}})
        c.load("shop", {str(id): {"price": id} for id in range(20000)})
        if not os.environ.get("CONTROL"):
            # The slack is an eighth of the disk, so with 140 of 1,200 MB free, the node is just short.
            subprocess.run(["mount", "-o", "remount,size=1200M", disk], check=True)
            subprocess.run(["fallocate", "-l", str(shutil.disk_usage(disk).free - (140 << 20)), f"{disk}/ballast"], check=True)
            time.sleep(6)
        edit = lambda: time.sleep(0.05) or c.load("shop", {str(id): {"price": 1, "note": os.urandom(1000).hex()} for id in range(25)})
        defect = (switch if os.environ.get("SWITCH") else backup)(c, edit)
        say(c.states(), c.must("GET", "/_cluster/health")["status"], shutil.disk_usage(disk).free >> 20, "MB free on c1")
        return defect
    finally:
        c.kill("c1")
        subprocess.run(["umount", "-l", disk])


Backed(14500).attack(body)
