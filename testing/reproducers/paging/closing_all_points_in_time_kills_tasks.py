#!/usr/bin/env python3
"""Closing all points in time fails every running write by a query, and leaves it half done for good.

Promised: a task "fails only after 10 minutes without progress" (promise 243), and only a cancel, which needs an `admin`
key, stops it (promise 180, docs/api.md). In OpenSearch, deleting all points in time does not touch such tasks.

What happens: `GET /_search/point_in_time/_all` lists each task's pin like a client's, with nothing to tell them apart.
An operator who is told "close some" and sends `DELETE /_search/point_in_time/_all` ends the tasks. A price rise has then
been applied to some listings. A retry with the same `Idempotency-Key` only repeats the error, and a new request would
raise those prices twice.

Cause: `Run::begin` (crates/jobs/src/by_query/run.rs) opens a client's pin by `Scroll::begin`. `list` and `close_all`
(crates/api/src/pins.rs) and `close_point_in_time` (crates/coordinator/src/state/pins.rs) do not ask whether a job holds it.

The control closes nothing.
"""
from writes_and_tasks import *


def raise_prices(cluster, index, closes):
    load(cluster, index, [(n, {"price": 100}) for n in range(100)])
    path = f"/{index}/_update_by_query?wait_for_completion=false&scroll_size=10&requests_per_second=1"
    task = cluster.must("POST", path, {"script": "ctx._source.price += 5"}, headers={"Idempotency-Key": index})["task"]
    raised = lambda: cluster.must("POST", f"/{index}/_count", {"query": {"term": {"price": 105}}})["count"]
    assert until(raised, 20, 0.05)
    if closes:
        cluster.ask("DELETE", "/_search/point_in_time/_all")
    state = finish(cluster, task, "_update_by_query")
    return raised(), state.get("error", {}).get("reason")


def body(cluster):
    assert raise_prices(cluster, "control", False) == (100, None)
    raised, error = raise_prices(cluster, "shop", True)
    return raised != 100 and f"the task ended after {raised} of 100 listings: {error}"


Cluster(12100, "--memory", "1G").attack(body)
