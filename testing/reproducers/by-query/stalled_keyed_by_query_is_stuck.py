#!/usr/bin/env python3
"""A keyed request by a query whose gateway stalls for a minute before its first batch ends half done, or with a 404, and every retry with its key is told the same.

Promised: docs/api.md, "Deleting and copying by a query": a retry with the same Idempotency-Key goes on where the request stopped.
Cause: the pin lasts 60 s until a batch is claimed (http/src/write/by_query/run.rs, `begin`), but its bookmark ten minutes. So a batch is taken
for a bookmark whose pin has gone (coordinator/src/state/receipts.rs, `claim_key`), and a missing pin is kept as the final answer.
Control: STALL=40, and a build from before 2acb6886.
"""
import random, threading
from rig import *

CLIENTS, DOCUMENTS, STALL = 40, 10, int(os.environ.get("STALL", 66))


def body(c):
    assert until(c.takes_writes, 30)
    for number in range(CLIENTS):
        c.must("POST", f"/shop-{number}/_bulk?timeout=30s", [{"index": {}}, {"n": 1}] * DOCUMENTS)
    stop, wrong, stalled = threading.Event(), [], []

    def client(number):
        time.sleep(random.random())
        for turn in range(1000):
            def send(via):
                key = {"Idempotency-Key": f"{number}-{turn}"}
                return c.ask("POST", f"/shop-{number}/_update_by_query?scroll_size=5", {}, via=via, headers=key, timeout=200)
            began = time.time()
            status, answer = send("a1")
            stalled.extend([status] * (time.time() - began > STALL))
            for _ in range(5):
                if status != 200:
                    time.sleep(1)
                    status, answer = send("b1")
            if status != 200:
                hits = c.must("POST", f"/shop-{number}/_search", {"version": True}, via="b1")["hits"]["hits"]
                done = sum(hit["_version"] == turn + 2 for hit in hits)
                return wrong.append(f"{status} with {done} of {DOCUMENTS} done: {answer['error']['reason']}")
            if stop.is_set():
                return

    clients = [threading.Thread(target=client, args=(number,)) for number in range(CLIENTS)]
    for it in clients:
        it.start()
    time.sleep(3)
    c.signal("a1", signal.SIGSTOP)
    stop.set()
    time.sleep(STALL)
    c.signal("a1", signal.SIGCONT)
    for it in clients:
        it.join()
    say(f"the stalled requests got {sorted(stalled)}")
    assert stalled
    if wrong:
        return f"after five retries through another gateway: { {it: wrong.count(it) for it in wrong} }"


Cluster(25700, "--memory", "1G").attack(body)
