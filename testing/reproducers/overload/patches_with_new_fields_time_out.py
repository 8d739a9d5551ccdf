#!/usr/bin/env python3
"""On an idle, healthy cluster, a few hundred tiny patches of one document time out with an unknown outcome, if each brings a new field.

100 clients each send three patches such as `{"doc": {"stock": {"store_17_0": 4}}}` to one listing, as when stores report the stock of a new product.
That is 12 KB in all, and within the limit on fields. Many get a 500 `outcome_unknown_exception` after 5 s, which clients do not send again, and many of those were not applied.
None gets the 429 that would say so. On two cores, 60 to 77 of 300 fail. With CLIENTS=200, new fields in different documents fail too.
It is no plain regression: bb576157 already fails the first control, though with 503s.

Promised (11, 204): partial updates of one document never race, and many writers of one document are not refused while the node has little else to do.

Cause: a write that brings a field goes in a batch of its own, and the coordinator turns it away if anybody has written to its document since its
rehearsal (crates/gateway/src/write/growth.rs). So the rivals defeat each other, and are rehearsed and staged again.

Controls: the same patches with the fields mapped, and new fields in a document for each client.
"""
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from rig import *

CLIENTS = int(os.environ.get("CLIENTS", 100))


def failures(cluster, index, id_of, value, name=lambda client, turn: f"store_{client}_{turn}"):
    cluster.must("POST", f"/{index}/_bulk", [line for it in range(CLIENTS) for line in ({"index": {"_id": it}}, {"title": "oak"})])

    def client(number):
        via = ["a1", "b1", "c1"][number % 3]
        return [cluster.ask("POST", f"/{index}/_update/{id_of(number)}", {"doc": {"stock": {name(number, turn): value}}}, via=via)[0] for turn in range(3)]

    began = time.time()
    with ThreadPoolExecutor(CLIENTS) as pool:
        statuses = Counter(status for own in pool.map(client, range(CLIENTS)) for status in own)
    say(index, dict(statuses), f"in {time.time() - began:.1f} s; document 0 has", len(cluster.must("GET", f"/{index}/_source/0")["stock"]), "values")
    return 3 * CLIENTS - statuses[200]


def body(cluster):
    assert not failures(cluster, "control", lambda number: number, 1), "the control failed"
    assert not failures(cluster, "control", lambda number: 0, 2), "the control failed"
    failed = failures(cluster, "shop", lambda number: 0, 1)
    return failed and f"{failed} of {3 * CLIENTS} small patches failed on an idle cluster"


Cluster(12600).attack(body)
