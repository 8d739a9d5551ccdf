#!/usr/bin/env python3
"""A keyed update gets a final 409 `version_conflict_engine_exception`, which its retries at the source repeat. A successor applies its copy.

Promised (16, 20; docs/disaster-recovery.md): "A retry of one that had had an effect or a final answer there gets a 409".
Trigger: many clients' scripts add fields to one document, so that some write is unforeseen four times. Then a planned promotion. There is no fault.
Cause: `Try::attempt` (gateway/write/no_room.rs) gives an `Attempt` to the last `FirstAgain` too. `Attempt::fruitless` (routes/messages.rs) takes
its `Unforeseen` or `Overtaken` to call for another try, though `try_until_decided` makes none. So no key of that request passes to the follower.
Control: the successor refuses the copies of those that got a 200.
"""
from concurrent.futures import ThreadPoolExecutor

from follow_common import *

SCRIPTS = ["ctx._source['g' + params.n] = 1", "ctx._source['f' + ctx._source.n / 2] = 1"]


def update(cluster, n):
    script = {"source": SCRIPTS[n % 2] + "; ctx._source.n++; ctx._source.log.add(params.n)", "params": {"n": n}}
    status, answer = cluster.ask("POST", f"/shop/_update/{n // 2 % 2}?timeout=5s", {"script": script}, via="abc"[n % 3] + "1", headers=key(str(n)))
    return status, kind(answer)


def body():
    source, conflict = site(), (409, "version_conflict_engine_exception")
    source.must("PUT", "/shop", {"settings": {"mapping.total_fields.limit": 5000}})
    for id in range(2):
        source.write("shop", id, {"n": 0, "log": []})
    source.register(continuous=True)
    source.saves()
    follower, answers = follower_of(), []
    with ThreadPoolExecutor(60) as pool:
        while conflict not in answers:
            assert len(answers) < 3000, "no write was unforeseen four times"
            answers += pool.map(lambda n: update(source, n), range(len(answers), len(answers) + 240))
    refused, applied = answers.index(conflict), answers.index((200, None))
    assert update(source, refused) == conflict, "the answer is not final"
    follower.surely("promote")
    assert update(follower, applied) == (409, "already_applied_exception"), "the control failed"
    answer = update(follower, refused)
    is_applied = refused in follower.must("GET", f"/shop/_source/{refused // 2 % 2}")["log"]
    return is_applied and f"the source refused it twice with a 409; its successor gives {answer[0]}, and has applied it"


judge(body)
