#!/usr/bin/env python3
"""On an idle cluster, a reindex with a switch of eight large documents copies none of them, and never ends.

Promised: `POST /_reindex/_switch` copies an index and switches (promise 185, docs/api.md), a document may have 16 MB
(promise 222), and a task that makes no progress fails after 10 minutes (promise 243).

What happens: each step takes at least one document of each partition, and sends all of its batches at once. Together they
are more than the gateway lets wait, so the last gets a 429, "bytes of writes are waiting at this gateway". That drops the
others, and the very same step is tried again. The task stays at `created: 0`. A plain `_reindex` copies these documents.
It takes only that the partitions times the size of a document exceed that share of `--memory`.

Cause: `copy::step` (crates/jobs/src/live/copy.rs) bounds the number of its batches but not their bytes, and
`try_collect` ends them all at the first refusal. `Step::take_turn` (crates/jobs/src/step.rs) renews the task's patience
before each try.

The control has two such documents.
"""
from writes_and_tasks import *


def switch(cluster, name, documents):
    """What is wrong, if the task copies nothing."""
    cluster.must("PUT", f"/{name}-1", {"aliases": {name: {}}, "mappings": {"properties": {"manual": {"type": "binary"}}}})
    for n in range(documents):
        assert until(lambda: cluster.ask("PUT", f"/{name}/_doc/{n}?timeout=30s", {"manual": "QUJD" * (7 << 18)})[0] in (200, 201), 60)
    request = {"source": {"index": name}, "dest": {"index": f"{name}-2"}}
    task = cluster.must("POST", "/_reindex/_switch?wait_for_completion=false", request)["task"]
    state = lambda: cluster.must("GET", f"/_tasks/{task}")
    if not until(lambda: state()["completed"] or state()["task"]["status"]["created"], 45):
        return f"after 45 s the task is still running, and the copy has {cluster.must('GET', f'/{name}-2/_count')['count']} documents"
    until(lambda: state()["completed"], 90)
    return None if has_switched(state()) else f"the task has not switched: {state()}"


def body(cluster):
    assert switch(cluster, "control", 2) is None
    return switch(cluster, "manuals", 8)


Cluster(12100, "--memory", "768M").attack(body)
