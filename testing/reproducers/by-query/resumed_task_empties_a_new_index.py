#!/usr/bin/env python3
"""A `_delete_by_query` whose index was deleted begins again on a new index of that name, and deletes its documents.

Promised: an acknowledged write is never lost (promise 1). A write by a query "touches only the indexes that it read ...
whatever has taken its name. If that was the oldest of them, its point in time ends with it, and the request fails at its
next page" (promise 55, docs/api.md).

What happens: a client begins to empty an index with `wait_for_completion=false`, and gets its task, whose `total` is that
of the old index. The gateway dies before the first batch. As nothing happens, the client deletes the index and loads a
new one. Five seconds later another gateway resumes the task, which deletes every document of the new index, and ends
without a failure.

Cause: `ByQuery::advance` (crates/jobs/src/by_query/run.rs) takes a missing pin for a sign that the gateway has stalled,
and gives `Stage::New` while `may_start_over`, that is, until the first batch. But deleting the index ends the pin too,
and `begin` then looks the name up again.

The control kills the gateway after the first batch.
"""
from writes_and_tasks import *

OLD, NEW = 10000, 500


def left_of_the_new_index(cluster, index, lets_a_batch_pass):
    """None if the first batch was quicker than the signal."""
    assert until(cluster.is_green, 60)
    load(cluster, index, [(n, {"year": 2029}) for n in range(OLD)])
    gateway = cluster.pid("c1")
    size = 10 if lets_a_batch_pass else OLD - 1
    path = f"/{index}/_delete_by_query?wait_for_completion=false&requests_per_second=1&scroll_size={size}"
    task = cluster.must("POST", path, {"query": {"match_all": {}}}, via="c1")["task"]
    count = lambda: cluster.must("GET", f"/{index}/_count?timeout=20s")["count"]
    if lets_a_batch_pass:
        assert until(lambda: count() < OLD, 20)
    os.kill(gateway, signal.SIGKILL)
    time.sleep(1)
    is_as_planned = (count() < OLD) == lets_a_batch_pass
    assert cluster.must("GET", f"/_tasks/{task}")["task"]["status"]["total"] == OLD
    cluster.must("DELETE", f"/{index}?timeout=20s")
    load(cluster, index, [(f"new-{n}", {"year": 2030}) for n in range(NEW)])
    state = finish(cluster, task, "_delete_by_query")
    left = count()
    say(f"{index}: {left} of {NEW} are left; {str(state.get('response') or state['error']['reason'])[:150]}")
    cluster.start("c1")
    return left if is_as_planned else None


def body(cluster):
    assert left_of_the_new_index(cluster, "control", True) == NEW
    left = next(it for n in range(5) if (it := left_of_the_new_index(cluster, f"shop-{n}", False)) is not None)
    return left < NEW and f"the task deleted {NEW - left} of {NEW} documents of an index that was made after it had begun"


Cluster(12100, "--memory", "1G").attack(body)
