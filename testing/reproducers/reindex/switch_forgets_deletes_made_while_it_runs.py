#!/usr/bin/env python3
"""A reindex with a switch forgets versioned deletes that were made while it ran, so a deleted listing comes back.

Promised: the switch "loses no concurrent edit or delete" (promise 185). A version carries on across a delete for 10
minutes (promise 8), and a write with a lower external version fails (promise 13). docs/api.md excepts only documents
"that were deleted before the task began".

What happens: a feed with external versions delivers its events out of order. While the task runs, the delete of version
9 arrives before the listing's version 5, which is then rightly refused with a 409. After the switch, the same write is
a 201. The same befalls a listing that was deleted twice, with the versions 3 and 9.

Cause: `Edit::write` (crates/replica/src/partition/edit.rs) records no change for a delete that finds no live document,
although that stores a tombstone with a new version. `copy::step` (crates/jobs/src/live/copy.rs) copies only live
documents and recorded changes.

In the control, the delete of version 9 finds a live document.
"""
from writes_and_tasks import *


def send(cluster, method, id, version):
    source = {"price": 1} if method == "PUT" else None
    return cluster.ask(method, f"/shop/_doc/{id}?version={version}&version_type=external", source)[0]


def body(cluster):
    cluster.must("PUT", "/shop-1", {"aliases": {"shop": {}}})
    load(cluster, "shop", [(id, {"price": 0}) for id in [*range(300), "control", "twice"]])
    task = begin_switch(cluster, "shop", "shop-2")
    assert send(cluster, "DELETE", "twice", 3) == 200
    for id in ("control", "early", "twice"):
        assert send(cluster, "DELETE", id, 9) in (200, 404) and send(cluster, "PUT", id, 5) == 409
    assert has_switched(finish(cluster, task)) and send(cluster, "PUT", "control", 5) == 409
    back = [id for id in ("early", "twice") if send(cluster, "PUT", id, 5) != 409]
    return back and f"version 5 of {back} was accepted, seconds after their deletes of version 9"


Cluster(12100, "--memory", "1G").attack(body)
