#!/usr/bin/env python3
"""If a gateway of bb576157 cancels a continuous backup that a new gateway has defined, the new gateways log "is started anew" every 3 s,
and start nothing, also once the upgrade is finished.

Promised (docs/snapshots.md): the repository's definition says whether a continuous backup runs.
Cause: `start_backup` in `snapshots/supervisor.rs` sends the idempotency key of the task that has ended, and gets that task's answer.
Control: the task runs until it is cancelled.

PREVIOUS is the program of bb576157.
"""
from mixed_builds import *


def body():
    with tempfile.TemporaryDirectory() as folder, cluster_of(previous(), 11200, "--snapshot-folder", folder) as cluster:
        def backups():
            nodes = cluster.must("GET", "/_tasks?detailed=true", via="b1")["nodes"].values()
            return [task for node in nodes for task in node["tasks"].values() if task["action"].endswith("continuous")]

        restart(cluster, NEW, "a1")
        cluster.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault", "continuous": True}})
        restart(cluster, previous(), "a1")
        assert backups(), "the control failed"
        cluster.must("POST", "/_tasks/_cancel", via="b1")
        assert until(lambda: not backups(), 60), "the task was not cancelled"
        restart(cluster, NEW)
        finish(cluster)
        now = time.time() * 1000
        if not until(lambda: any(task["status"].get("covered_time_in_millis", 0) > now for task in backups()), 40):
            return "nothing is saved 40 s after the upgrade"
        time.sleep(10)
        if len(backups()) != 1:
            return f"the repository has {len(backups())} tasks"


judge(body)
