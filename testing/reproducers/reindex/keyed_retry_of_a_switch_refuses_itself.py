#!/usr/bin/env python3
"""The keyed retry of a reindex with a switch collides with its own first copy: both get a 400, and the destination is left behind.

Promises 19 and 20 (docs/api.md, Epochs): a request with an `Idempotency-Key` may be retried through any gateway, and is applied once.
Promise 110: a 400 means that nothing was applied.

What happens: the cluster stalls for two seconds, so the client sends the request to a second gateway, with the same key. Then both
copies go on, find the destination missing, and create it. The loser's "already exists" is kept as the answer to that key.
Nothing is switched, and the empty destination stays, so the same request is refused under a new key too.

Cause: `LiveReindex::begin` (crates/jobs/src/live/mod.rs) allows for an earlier copy's index only if its read has seen that. An
`IndexExists` from `create_like` is final, and `Run::begin_job` keeps it as the request's end, ahead of the winner's first cursor.
Control: the same stall without a retry ends in a switch.
"""
import threading
from rig import *


def switch(cluster, name, is_retried):
    cluster.must("PUT", f"/{name}-1", {"aliases": {name: {}}})
    cluster.must("PUT", f"/{name}/_doc/1", {"price": 5})
    request = {"source": {"index": name}, "dest": {"index": f"{name}-2", "mappings": {"properties": {"price": {"type": "double"}}}}}

    def send(via, timeout):
        return cluster.ask("POST", "/_reindex/_switch", request, via=via, headers={"Idempotency-Key": name}, timeout=timeout)

    others = [node for node in cluster.nodes() if not node.startswith("a")]
    for node in others:
        cluster.signal(node, signal.SIGSTOP)
    copies = [threading.Thread(target=send, args=(via, 60)) for via in ("b1", "c1")[:1 + is_retried]]
    for copy in copies:
        copy.start()
        time.sleep(1)
    for node in others:
        cluster.signal(node, signal.SIGCONT)
    for copy in copies:
        copy.join()
    status, answer = send("a1", 60)
    has_switched = f"{name}-2" in cluster.must("GET", f"/_alias/{name}")
    say(name, "switched:", has_switched, "answer:", status, str(answer)[:160])
    return status, answer


def body(cluster):
    assert switch(cluster, "control", False)[0] == 200, "the control failed"
    for name in [f"shop{n}" for n in range(8)]:
        assert until(cluster.is_green, 60)
        status, answer = switch(cluster, name, True)
        if status == 400:
            left = cluster.ask("GET", f"/{name}-2/_count")
            return f"a keyed switch that was sent twice got a 400 ({answer['error']['reason']}), and a count of its destination gives {left[0]}"
        assert status == 200, answer


Cluster(11000, "--memory", "1G").attack(body)
