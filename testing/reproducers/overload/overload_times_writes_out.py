#!/usr/bin/env python3
"""A flood of writes that the nodes' memory cannot keep up with gets 503s and 504s after its whole timeout, and so do small writes beside it.

Promised (contract, Failures): with every replica in action, a request succeeds, or gets a 429 if the cluster is overloaded.
Cause: a gateway lets 64 writes in however heavy they are, and more until their backlog has stood for a while. Partitions stage only
at the rate that `--memory` allows (`WriteThrottle`). The gateway cannot tell their refusals from silence, and asks again until
the deadline. Control: the same writes from two clients.
"""
import collections, concurrent.futures, itertools
from rig import *


def body(c):
    def write(number, end):
        padding, outcomes = 0 if number == 0 else 600_000 if number % 10 == 1 else 60_000, collections.Counter()
        for count in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
            status, _ = c.ask("PUT", f"/flood/_doc/{number}-{count % 8}", {"padding": "x" * padding}, via=("a1", "b1")[number // 10 % 2])
            outcomes["heavy" if padding else "small", status] += 1
            time.sleep(0.4 if status == 429 else 0.01)
        return outcomes

    def failures(clients, seconds):
        with concurrent.futures.ThreadPoolExecutor(clients) as pool:
            outcomes = sum(pool.map(write, range(clients), itertools.repeat(time.time() + seconds)), collections.Counter())
        say(f"{clients} clients: {dict(outcomes)}")
        return sum(count for (_, status), count in outcomes.items() if status not in (200, 201, 429))

    c.must("PUT", "/flood?timeout=30s", {"mappings": {"dynamic": False}})
    assert not failures(2, 3), "the control failed"
    if failed := failures(200, 15):
        return f"with no node down, {failed} writes got neither a success nor a 429"


Cluster(25400, "--memory", "768M").attack(body)
