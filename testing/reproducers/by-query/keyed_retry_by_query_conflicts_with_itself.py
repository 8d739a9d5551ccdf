#!/usr/bin/env python3
"""The keyed retry of a write by a query whose script reads `ctx._now` writes a batch twice, or conflicts with its own writes.

Promised: a keyed copy "goes on where an interrupted one stopped" (promise 241), no write is applied twice (promise 179,
docs/api.md), and a script's time is that of the request (promise 236, docs/scripts.md).

What happens: the script takes the offers that have expired by `ctx._now`, and passes over the others. The gateway dies
between a batch and its bookmark, and the client retries through another. That copy has a later `ctx._now`, so the page
gives another batch, whose key is refused. The page is halved until it has only no-ops, and the bookmark moves past the
batch that was applied. The next pages write those documents again. A `_reindex` then stores them twice, and an
`_update_by_query` ends half done with a 409, although nobody else has written.
If the page begins with a write, each retry gets a 504.

Cause: `Given::resolve` (crates/jobs/src/by_query/script.rs) takes the time from the copy's own deadline, and not from the
scroll in the cursor. `Run::advance` (by_query/run.rs) halves the page for `is_key_reused`, and lets a page without a batch pass.

The control's script has the time in its `params`.
"""
from concurrent.futures import ThreadPoolExecutor
import random
from writes_and_tasks import *

EACH, DOCUMENTS = 6, 8000
SCRIPT = "if (ctx._source.ends > %s) { ctx.op = 'noop' } else { ctx._source.closed = true }"


def send(cluster, index):
    clock, verb, _ = index.split("-")
    script = {"source": SCRIPT % ("ctx._now" if clock == "now" else "params.now"), "params": {"now": int(time.time() * 1000)}}
    request = (f"/{index}/_update_by_query?scroll_size=100", {"script": script})
    if verb == "copy":
        request = ("/_reindex", {"source": {"index": index, "size": 100}, "dest": {"index": f"to-{index}"}, "script": script})
    for via in ["c1"] + ["a1", "b1"] * 5:
        status, answer = cluster.ask("POST", *request, via=via, headers={"Idempotency-Key": index})
        if status not in (0, 429, 503, 504):
            break
        time.sleep(3)
    if status not in (200, 409):
        return f"{index} still got a {status} at its tenth retry"
    twice = answer.get("updated") if verb == "copy" else answer.get("version_conflicts")
    if status != 200 or twice:
        return f"{index} got a {status}, with {twice} documents {'stored twice' if verb == 'copy' else 'in conflict'}"


def body(cluster):
    indexes = [f"{clock}-{verb}-{n}" for n in range(EACH) for clock in ("control", "now") for verb in ("update", "copy")]
    for index in indexes:
        ends = lambda: int((time.time() + random.uniform(-30, 70)) * 1000)
        load(cluster, index, [(n, {"ends": ends(), "closed": False}) for n in range(DOCUMENTS)])
    with ThreadPoolExecutor(len(indexes)) as pool:
        answers = pool.map(lambda index: send(cluster, index), indexes)
        assert until(lambda: len(cluster.must("GET", "/_tasks?group_by=none")["tasks"]) == len(indexes), 30, 0.02)
        cluster.kill("c1")
        wrong = list(filter(None, answers))
    assert not any(it.startswith("control") for it in wrong), wrong
    return "; ".join(wrong)


Cluster(12100, "--memory", "1G").attack(body)
