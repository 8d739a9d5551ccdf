#!/usr/bin/env python3
"""Small updates get a 429, or time out, on an idle cluster, if a hundred clients each add another field to one document by a script.

Promised (11, 204): many writers of one document are not refused while the node has little else to do.
Cause: such scripts take turns, some 30 in a second (crates/coordinator/src/server/contests.rs), and each try makes the leader pause (burden.rs).
Control: CLIENTS=20.
"""
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from rig import *

CLIENTS = int(os.environ.get("CLIENTS", 100))


def body(c):
    c.must("PUT", "/shop/_doc/1", {"votes": {"first": 1}})
    vote = lambda name: {"script": {"source": "ctx._source.votes[params.name] = 1", "params": {"name": name}}}
    client = lambda n: [c.ask("POST", "/shop/_update/1", vote(f"u{n}_{turn}"), via="abc"[n % 3] + "1")[0] for turn in range(3)]
    with ThreadPoolExecutor(CLIENTS) as pool:
        statuses = Counter(status for own in pool.map(client, range(CLIENTS)) for status in own)
    return statuses.keys() != {200} and f"the updates got {dict(statuses)}"


Cluster(26010).attack(body)
