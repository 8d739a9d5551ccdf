#!/usr/bin/env python3
"""One client patches an outgrown document again and again, and other clients' writes stand still for most of the time.

Promised (contract, Failures): no request, however costly, stops other clients' writes.
Cause: all writes wait while such a patch is applied, and the next was sealed two seconds later at most. Each partition paced
only its own, so documents in several partitions could take turns.
"""
import threading
from rig import *

DOCUMENTS, WORDS, FIELDS = 4, int(os.environ.get("WORDS", 20_000)), 200


def body(c):
    text = {"type": "text"}
    c.must("PUT", "/shop", {"mappings": {"properties": {"text": text, "stock": {"type": "long"}}}})
    for id in range(DOCUMENTS):
        c.must("PUT", f"/shop/_doc/{id}?timeout=60s", {"text": " ".join(f"w{n}" for n in range(WORDS))})
    c.must("PUT", "/shop/_mapping", {"properties": {"text": {**text, "fields": {f"f{n}": text for n in range(FIELDS)}}}})
    assert until(lambda: c.takes_writes("c1"), 30), "the control failed"
    stop, statuses, waits = threading.Event(), [], []

    def patch(id):
        while not stop.wait(0.1):
            path = f"/shop/_update/{id}?timeout=30s"
            statuses.append(c.ask("POST", path, {"doc": {"stock": len(statuses)}}, via=["a1", "b1"][id % 2])[0])

    for id in range(DOCUMENTS):
        threading.Thread(target=patch, args=[id], daemon=True).start()
    assert until(lambda: 200 in statuses, 50), statuses
    began = time.time()
    while time.time() < began + 60:
        sent = time.time()
        c.ask("PUT", "/canary/_doc/1?timeout=30s", {"n": 1}, via="c1")
        waits.append(time.time() - sent)
    stop.set()
    share = sum(wait for wait in waits if wait > 1) / sum(waits)
    say(f"the patches got {({it: statuses.count(it) for it in set(statuses)})}, and a write beside them took up to {max(waits):.1f} s")
    say(f"other writes stood still for {share:.0%} of the time")
    return share > 0.5 and "that is most of it"


Cluster(14540, "--nodes", "3").attack(body)
