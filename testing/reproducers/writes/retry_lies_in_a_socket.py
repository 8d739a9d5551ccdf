#!/usr/bin/env python3
"""A retry that is sent in time, but lies unread until its key has expired, is applied again. It takes 12 minutes.

Promised: "A write with an Idempotency-Key header can be sent again, to any gateway, for 10 minutes. It is applied once" (docs/api.md).

What happens: a write, a deletion of an index and a `_delete_by_query` are sent again after 9 min 50 s, with a long `timeout`, to a
gateway that is frozen for 70 s. Each destroys what has been written since.

Cause: the time for which a retry may be held up counted from when its gateway came to it, and bookmarks had no such limit.
"""
from concurrent.futures import ThreadPoolExecutor

from rig import *

REQUESTS = {
    "one": ("PUT", "/one/_doc/1?timeout=1h", {"generation": 1}),
    "two": ("DELETE", "/two?timeout=1h"),
    "three": ("POST", "/three/_delete_by_query?timeout=1h", {"query": {"match_all": {}}}),
}


def body(cluster):
    def send(index, via):
        return cluster.ask(*REQUESTS[index], via=via, headers={"Idempotency-Key": index}, timeout=200)[0]

    began = time.time()
    for index in REQUESTS:
        cluster.must("PUT", f"/{index}/_doc/1", {"generation": 0})
        assert send(index, "a1") == 200
        cluster.must("PUT", f"/{index}/_doc/1", {"generation": 2})
    time.sleep(began + 590 - time.time())
    cluster.signal("b1", signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        retries = [pool.submit(send, index, "b1") for index in REQUESTS]
        time.sleep(75)
        cluster.signal("b1", signal.SIGCONT)
    say("the retries got", [retry.result() for retry in retries])
    spoilt = [index for index in REQUESTS if cluster.ask("GET", f"/{index}/_source/1")[1] != {"generation": 2}]
    return spoilt and f"the retries to {spoilt} were applied again"


Cluster(17180, "--memory", "1G").attack(body)
