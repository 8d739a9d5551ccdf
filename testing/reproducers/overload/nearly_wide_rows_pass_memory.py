#!/usr/bin/env python3
"""Documents whose rows are just too cheap to be wide take a small node past its `--memory` when it catches up.

Promised: docs/overload.md: `--memory` "is the anonymous memory that a node keeps to".

Cause: a row was shared only if it cost more than any new document may (replica/src/partition/edit.rs, `is_wide`). One
just below that is still held once for each group. A store is made to wait only with three generations to flush
(store/src/store.rs, `is_crowded`), however large they are, and a node that catches up gets there in all groups at once.

The control holds: with NUMBERS=450000 the documents are larger, but wide.
"""
from rig import *
import threading

MEMORY = 768 << 20
NUMBERS = int(os.environ.get("NUMBERS", 360_000))
DOWN = os.environ.get("DOWN", "c1").split()


def body(cluster):
    cluster.must("PUT", "/shop", {"settings": COSTLIEST, "mappings": {"properties": {"tags": {"type": "keyword"}, "sizes": {"type": "long"}}}})
    document = {"tags": [f"t{n}" for n in range(600)], "sizes": [n % 10 for n in range(NUMBERS)]}
    peaks = dict.fromkeys(cluster.nodes(), 0)
    done = threading.Event()

    def watch():
        while not done.wait(0.05):
            peaks.update({name: max(peak, cluster.memory(name)) for name, peak in peaks.items()})

    def write(id):
        if NUMBERS > 400_000:
            return cluster.ask("POST", "/_epochal/restore/shop?timeout=60s", [{"index": {"_id": str(id)}}, document])[0]
        return cluster.ask("PUT", f"/shop/_doc/{id}?timeout=60s", document)[0]

    threading.Thread(target=watch, daemon=True).start()
    try:
        cluster.kill(*DOWN)
        statuses = [write(id) for id in range(16)]
        assert set(statuses) <= {200, 201, 429}, statuses
        say(statuses, {name: peak >> 20 for name, peak in peaks.items()})
        cluster.start(*DOWN)
        assert until(cluster.is_green, 120), "the node never caught up"
        time.sleep(5)
    finally:
        done.set()
    say("the most that each node took, in MB:", {name: peak >> 20 for name, peak in peaks.items()})
    if max(peaks.values()) > MEMORY:
        return f"a node with --memory of {MEMORY >> 20} MB took {max(peaks.values()) >> 20} MB"


Cluster(14480, "--nodes", "3", "--groups", "32", "--memory", "768M").attack(body)
