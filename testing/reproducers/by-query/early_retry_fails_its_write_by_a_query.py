#!/usr/bin/env python3
"""A keyed retry that arrives while the first attempt is on its first page fails a sound write by a query, for both and for every later retry.

Promised (241, 243, 46; docs/api.md): a copy goes on where the first stopped, or "starts over with the matches of a new epoch"; a task fails only after
ten minutes without progress; `search_context_missing_exception` is for a point in time that has expired or was closed.

What happens: no fault is needed. The first page has no batch, since the reindex looks ahead for fractions (or a script makes no-ops of it). The retry
resets the bookmark to `Stage::New`. The first attempt then offers its second step and asks for a record. Both get a 404, or a 504 "stopped part of the way through".

Cause: `State::keep_step` (crates/coordinator/src/state/jobs.rs) records the job although the step that asked for that was not taken. `ByQuery::begin`
(crates/jobs/src/by_query/run.rs) takes "new, and on record" for a task of the last release that lost its pin, and fails.

Control: CONTROL=1 sends the retry after the first attempt has ended.
"""
import random
from concurrent.futures import ThreadPoolExecutor
from rig import *


def body(c):
    c.must("POST", "/shop/_bulk", [it for n in range(6) for it in ({"index": {"_id": n}}, {"price": 10})])
    took, end = 0.2, time.time() + 100
    for number in range(400):
        copy = {"source": {"index": "shop", "size": 4}, "dest": {"index": f"copy-{number}"}, "script": "ctx._source.price += 1"}
        send = lambda via, delay=0: time.sleep(delay) or c.ask("POST", "/_reindex", copy, via=via, headers={"Idempotency-Key": f"key-{number}"})
        with ThreadPoolExecutor(1 if os.environ.get("CONTROL") else 2) as pool:
            answers = list(pool.map(send, ["a1", "b1"], [0, random.uniform(0.1, 0.6) * took]))
        answers.append(send("c1"))
        if any(status != 200 for status, _ in answers):
            say(f"request {number}:", [status for status, _ in answers], answers[-1][1].get("error", {}).get("reason"))
            return f"a sound reindex failed for its own retry, with {c.must('GET', f'/copy-{number}/_count')['count']} of 6 documents copied"
        took = 0.7 * took + 0.3 * answers[0][1]["took"] / 1000
        c.must("DELETE", f"/copy-{number}")
        if time.time() > end:
            break
    say(number + 1, "requests")


Cluster(10100).attack(body)
