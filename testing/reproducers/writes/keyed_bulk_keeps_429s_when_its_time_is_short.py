#!/usr/bin/env python3
"""One client on an idle cluster retries a keyed bulk until it gets a 200. Sound items then have a 429, which is kept under the key, so no retry ever applies them.

Promised (docs/api/epochs.md, Bulks in instalments): if time runs out with a key, the answer is "504. A retry goes on from there". DECISIONS.md, W3: on an idle
cluster no sound item gets a 429 before the `timeout`.
Trigger: a `timeout` that is shorter than the bulk takes. An instalment waits in the gateway's line behind another of the same bulk, for half of the time that is left.
Cause: `Run::send` (gateway/src/write/instalments/sending.rs), `ErrorKind::Overloaded if turn.keyed.is_some() => refuse`. It is meant for an overload that has
outlasted three quarters of the `timeout`, but it looks only at the time left. So the first passing refusal in the last quarter (and 500 ms) of any try is final.
Control: the same bulk with enough time.
"""
import random

from record_common import *
from rig import *

COUNT = 200
WORDS = ["".join(random.choices("abcdefghilmnoprstu", k=random.randint(3, 9))) for _ in range(5000)]
BULK = "".join(line({"index": {"_id": str(n)}}) + line({"text": " ".join(random.choices(WORDS, k=1700))}) for n in range(COUNT))


def load(c, index, timeout):
    c.must("PUT", f"/{index}?timeout=30s", {"mappings": {"properties": {"text": {"type": "search_as_you_type"}}}})
    statuses = []
    for attempt in range(40):
        status, _ = keyed(c, f"/{index}/_bulk?timeout={timeout}ms", BULK, index, timeout=150)
        statuses.append(status)
        if status == 200:
            break
    status, answer = keyed(c, f"/{index}/_bulk?timeout=120s", BULK, index, timeout=150)
    assert status == 200, answer
    refused = [it["error"]["reason"] for it in results(answer) if it["status"] == 429]
    say(index, statuses, len(refused), "refused")
    return refused and f"after {statuses} and a retry with two minutes, {count(c, index)} of {COUNT} are stored, and the others have a 429: {refused[0]}"


def body(c):
    began = time.time()
    assert not load(c, "control", 120_000)
    took = 1000 * (time.time() - began)
    for share in (4, 8, 6, 12, 16):
        if defect := load(c, f"shop{share}", round(took / share)):
            return defect


Cluster(10000, "--nodes", "3", "--memory", "2G").attack(body)
