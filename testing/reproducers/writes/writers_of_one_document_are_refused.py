#!/usr/bin/env python3
"""Of 48 clients that patch one document of 60 KB in a cluster that has nothing else to do, some get a 429.

Promised (docs/overload.md at de33e19): a gateway starts refusing when more than 64 requests are in hand.
Cause: their first patches all came in before any had made a debt, and the next waited for that at half of the rate.
"""
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from rig import *

WRITERS = 48


def body(c):
    assert until(c.takes_writes, 30), "the control failed"
    c.must("PUT", "/shop/_doc/1?timeout=30s", {"text": " ".join(f"w{n % 5000}" for n in range(10_400)), "n": 0})
    end = time.time() + 15

    def write(writer):
        answers = []
        while (began := time.time()) < end:
            status, answer = c.ask("POST", "/shop/_update/1", {"doc": {"n": writer * 10_000 + len(answers)}})
            answers.append((status, time.time() - began))
            time.sleep(0 if status == 200 else 0.2)
        return answers

    with ThreadPoolExecutor(WRITERS) as pool:
        answers = sum(pool.map(write, range(WRITERS)), [])
    statuses = Counter(status for status, _ in answers)
    say(dict(statuses), f"and the slowest took {max(took for _, took in answers):.1f} s")
    if statuses[429]:
        return f"{statuses[429]} of {len(answers)} patches got a 429"


Cluster(25440, "--memory", "1G").attack(body)
