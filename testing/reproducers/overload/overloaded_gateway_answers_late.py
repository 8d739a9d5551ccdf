#!/usr/bin/env python3
"""Three nodes on two cores, flooded with searches of many buckets, answer some of them well after their `timeout`.

Promised (contract, Failures): a running gateway answers every request within its `timeout`.
Cause: a gateway merged the buckets of all replies without a look at its deadline, on a core that dozens of threads shared.
The clients have cores of their own, and the time that they take to connect is not counted.
Control: the same searches from one client.
"""
from concurrent.futures import ThreadPoolExecutor
from search_flood import *

SLACK, TIMEOUT = 0.1, 2


def lateness(c, clients, seconds):
    def client(number):
        longest = 0
        while time.time() < end:
            with contextlib.closing(c.connect(("a1", "b1")[number % 2], 60)) as link:
                link.connect()
                began = time.time()
                link.request("POST", f"/shop/_search?timeout={TIMEOUT}s", json.dumps(COSTLY), {"Content-Type": "application/json"})
                link.getresponse()
                longest = max(longest, time.time() - began)
            time.sleep(0.05)
        return longest

    end = time.time() + seconds
    with ThreadPoolExecutor(clients) as pool:
        late = max(pool.map(client, range(clients))) - TIMEOUT
    say(f"with {clients} clients, the last answer was late by {late:.2f} s")
    return late


def body(c):
    os.sched_setaffinity(0, CORES[2:] or CORES)
    assert all(fill(c)) and lateness(c, 1, 2) < SLACK, "the control failed"
    late = lateness(c, CLIENTS, 15)
    return late > SLACK and f"an answer came {late:.2f} s after its timeout"


CORES = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, CORES[:2])
Cluster(19440, "--memory", "2G").attack(body)
