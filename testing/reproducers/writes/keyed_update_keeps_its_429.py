#!/usr/bin/env python3
"""A keyed update that has got a 429 gets the same 429 for as long as its key lasts, even from an idle cluster.

Promised (17, 84; docs/api.md, Epochs): "A 429 or a 503 speaks only of the attempt that gets it, so keep the key for the next."
What happens: several clients run a script that names a new field by the document, with an `upsert` that has an unmapped field. Some are overtaken four times.
Cause: `Gateway::write_noting` (crates/gateway/src/write/mod.rs) tries under four keys that it derives from the client's. Each keeps its failure, so no retry runs again.
Control: the same request under a new key succeeds.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *

BID = {"script": "ctx._source.n++; ctx._source['bid' + ctx._source.n] = 1", "upsert": {"n": 0, "is_new": True}}


def body(c):
    c.must("PUT", "/auctions/_doc/1", {"n": 0})
    send = lambda key: c.ask("POST", "/auctions/_update/1?timeout=30s", BID, via="abc"[key % 3] + "1", headers={"Idempotency-Key": str(key)})
    with ThreadPoolExecutor(12) as pool:
        refused = [key for key, (status, _) in enumerate(pool.map(send, range(120))) if status == 429]
    say(len(refused), "of 120 got a 429")
    for key in refused[:3]:
        if not until(lambda: send(key)[0] != 429, 10, 1):
            assert send(1000)[0] == 200, "the control"
            return "for 10 s on an idle cluster, each retry with the key got the 429 again"


Cluster(10100).attack(body)
