#!/usr/bin/env python3
"""A throttled reindex with a switch follows no changes while it waits for its turn, so they expire, and it fails.

Promised: "`requests_per_second` limits the copying, and never the following" (promise 260, docs/api.md).

What happens: an operator all but pauses the task with a low rate. It then sleeps between its steps for up to an hour,
and copies no edit. If that is longer than `index.changes_retention`, which is ten minutes unless set, its next step
fails with `changes_expired_exception`, and all that it has copied is of no use. Here the retention is 10 s.

Cause: `Run::advance` (crates/jobs/src/run.rs) calls `Step::take_turn` before each step, and `copy::step`
(crates/jobs/src/live/copy.rs) both follows and scans in one step.

The control has a rate at which the task takes a step every few seconds.
"""
from writes_and_tasks import *


def body(cluster):
    tasks = {}
    for name, rate in (("control", 5), ("shop", 0.01)):
        settings = {"index.changes": "after", "index.changes_retention": "10s"}
        cluster.must("PUT", f"/{name}-1", {"aliases": {name: {}}, "settings": settings})
        load(cluster, name, [(n, {"text": "oak " * 100}) for n in range(500)])
        tasks[name] = begin_switch(cluster, name, f"{name}-2", rate)
        cluster.must("PUT", f"/{name}/_doc/edit", {"text": "new"})
    time.sleep(14)
    followed = {name: cluster.ask("GET", f"/{name}-2/_doc/edit")[0] == 200 for name in tasks}
    ends = {name: finish(cluster, task) for name, task in tasks.items()}
    assert followed["control"] and has_switched(ends["control"]), ends["control"]
    if not (followed["shop"] and has_switched(ends["shop"])):
        return f"an edit was copied within 14 s: {followed['shop']}; the task's error: {ends['shop'].get('error', {}).get('reason')}"


Cluster(12100, "--memory", "1G").attack(body)
