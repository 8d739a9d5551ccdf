#!/usr/bin/env python3
"""A few clients with a short `timeout` keep all others from adding a field to one document by a script. Those get a 429, though hardly anything changes it.

Promised (11, 83, 204): no request stops other clients' writes, and the writers of one document are not refused while the node has little else to do.
Cause: a request that gives up or times out after a defeat keeps its turn for `LONGEST_TURN` (crates/coordinator/src/server/contests.rs).
The others wait 2 s for it, which is just when their own `contest_ends` (crates/gateway/src/write/mod.rs), so they give up too, and leave more such turns.
Control (CONTROL=1): all clients have the default timeout.
"""
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from rig import *

PATIENT, HASTY = 4, int(os.environ.get("HASTY", 8))


def body(c):
    c.must("PUT", "/shop/_doc/1", {"votes": {"first": 1}})
    end = time.time() + 7

    def client(n):
        path = "/shop/_update/1" + "?timeout=300ms" * (n >= PATIENT and not os.environ.get("CONTROL"))
        vote = lambda turn: {"script": {"source": "ctx._source.votes[params.name] = 1", "params": {"name": f"u{n}_{turn}"}}}
        return Counter(c.ask("POST", path, vote(turn), via="abc"[n % 3] + "1")[0] for turn in range(20) if time.time() < end)

    with ThreadPoolExecutor(PATIENT + HASTY) as pool:
        statuses = list(pool.map(client, range(PATIENT + HASTY)))
    patient, hasty = (dict(sum(part, Counter())) for part in (statuses[:PATIENT], statuses[PATIENT:]))
    say(outcome := f"the clients with the default timeout got {patient}, and the others {hasty}")
    return patient.keys() != {200} and outcome


Cluster(15000, "--memory", "1G").attack(body)
