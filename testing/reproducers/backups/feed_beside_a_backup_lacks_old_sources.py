#!/usr/bin/env python3
"""Beside a continuous backup, a cursor passes over a pause in the recording, and gets updates and deletes without `_old_source`.

Promise 254 (docs/api.md, Changes): a cursor from before a pause in the recording gets a 410. Promise 182: with `both`, a change has
the `_old_source`. A follower that keeps sums by those goes wrong, where it was to be told to scan anew.

Cause: `follow_indexes` (crates/coordinator/src/state/change_logs.rs) keeps the log and its floor while a job follows the index,
though it records no old sources then. The feed goes by that floor alone.
Control: without the backup, the cursor gets a 410.
"""
from rig import *


def read_over_a_pause(cluster, name):
    cluster.must("PUT", f"/{name}", {"settings": {"index.changes": "both"}})
    cluster.must("PUT", f"/{name}/_doc/1", {"stock": 5})
    cursor = cluster.must("GET", f"/{name}/_changes")["cursor"]
    cluster.must("PUT", f"/{name}/_settings", {"index.changes": "none"})
    cluster.must("PUT", f"/{name}/_doc/1", {"stock": 4})
    cluster.must("PUT", f"/{name}/_settings", {"index.changes": "both"})
    return cluster.ask("GET", f"/{name}/_changes?after={cursor}")


def body(cluster):
    assert read_over_a_pause(cluster, "control")[0] == 410, "the control failed"
    cluster.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault", "continuous": True}})
    assert until(lambda: cluster.must("GET", "/_snapshot/vault/_continuous")["covered"], 60)
    status, answer = read_over_a_pause(cluster, "shop")
    assert status in (200, 410), answer
    if status == 200 and [change.get("_old_source") for change in answer["changes"]] != [{"stock": 5}]:
        return f"a cursor from before a pause got a 200, with {answer['changes']}"


cluster = Cluster(11500)
os.mkdir(f"{cluster.dir}/backups")
cluster.flags = ("--memory", "1G", "--snapshot-folder", f"{cluster.dir}/backups")
cluster.attack(body)
