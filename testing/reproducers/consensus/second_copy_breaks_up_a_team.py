#!/usr/bin/env python3
"""A few clients that send second copies of their keyed requests get many other clients refused, if all add fields to one document by scripts.

Promised (11, 19, 83, 204): a keyed request may be sent again, no request stops other clients' writes, and the writers of one document are not refused.
Cause: the coordinator turns a whole team away if one member's key is taken, and `bear` (crates/gateway/src/write/batch.rs) then sends every member
alone, outside its lane and for good. They defeat each other and the later teams, as before 60fa20fd.
Control (COPIERS=0): the same load without second copies.
"""
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from rig import *

CLIENTS, COPIERS = int(os.environ.get("CLIENTS", 100)), int(os.environ.get("COPIERS", 5))


def body(c):
    c.must("PUT", "/shop/_doc/1", {"n": 0, "votes": {"first": 1}})

    def vote(client, turn, gateway):
        name = f"u{client}_{turn}"
        script = {"source": "ctx._source.n++; ctx._source.votes[params.name] = 1", "params": {"name": name}}
        return c.ask("POST", "/shop/_update/1", {"script": script}, via="abc"[gateway % 3] + "1", headers={"Idempotency-Key": name})[0]

    def client(n):
        statuses = Counter()
        for turn in range(400 // CLIENTS):
            if n < COPIERS:
                copies.submit(vote, n, turn, n + 1)
            statuses[vote(n, turn, n)] += 1
        return statuses

    began = time.time()
    with ThreadPoolExecutor(CLIENTS) as copies, ThreadPoolExecutor(CLIENTS) as pool:
        others = dict(sum(list(pool.map(client, range(CLIENTS)))[COPIERS:], Counter()))
    say(outcome := f"beside {COPIERS} who sent each request twice, the other clients got {others} in {time.time() - began:.1f} s")
    return others.keys() != {200} and outcome


Cluster(12000, "--memory", "1G").attack(body)
