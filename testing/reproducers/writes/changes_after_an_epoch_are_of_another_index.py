#!/usr/bin/env python3
"""A follower that asks for the changes after its point in time is given those of another index, and misses deletes.

Promised: a point in time and the changes after its epoch "miss nothing and repeat nothing" (promise 181,
docs/following-changes.md). A reader of an index whose name now means another gets a 410 (promise 254, docs/api.md).

What happens: as in the guide, a follower opens a point in time of the alias `shop`, and copies it. Meanwhile a listing
is deleted, and a reindex with a switch moves the alias. `GET /shop/_changes?after=EPOCH` then answers 200 with the feed
of the new index. The delete is not in it, so the follower keeps that listing for ever. Every other listing is repeated
as `created`. The same happens if the index is deleted and made again.

Cause: `page` (crates/jobs/src/changes.rs) checks the index only for a cursor, and `follow_indexes`
(crates/coordinator/src/state/change_logs.rs) gives a new index the floor 0, so any epoch from before it existed passes.

A refusal is accepted. The control leaves out the switch.
"""
from writes_and_tasks import *


def follow(cluster, name, switches):
    cluster.must("PUT", f"/{name}-1", {"aliases": {name: {}}, "settings": {"index.changes": "after"}})
    load(cluster, name, [(n, {"price": n}) for n in range(5)])
    epoch = cluster.must("POST", f"/{name}/_search/point_in_time?keep_alive=5m")["epoch"]
    cluster.must("DELETE", f"/{name}/_doc/3")
    if switches:
        assert cluster.must("POST", "/_reindex/_switch", {"source": {"index": name}, "dest": {"index": f"{name}-2"}})["switched"]
    status, answer = cluster.ask("GET", f"/{name}/_changes?after={epoch}")
    assert status in (200, 400, 410), answer
    return sorted((change["_id"], change["result"]) for change in answer["changes"]) if status == 200 else None


def body(cluster):
    assert follow(cluster, "control", False) == [("3", "deleted")]
    changes = follow(cluster, "shop", True)
    return changes not in (None, [("3", "deleted")]) and f"the only change was the delete of 3, but the feed gives {changes}"


Cluster(12100, "--memory", "1G").attack(body)
