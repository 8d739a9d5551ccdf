#!/usr/bin/env python3
"""What no share of `--memory` covers takes a small node past it.

Promised (docs/sizing.md): a node keeps within `--memory`.
Cause: docs/overload.md lists what is outside every share. Here a node comes back after a minute of bulks, and catches up while
those go on, and while a flood of searches has candidates and replies in transit.
Control: the nodes that stayed up, before the flood.
"""
import itertools
from bystanders import *
from search_flood import COSTLY, fill, flood

MEMORY_MB = 768


def attack(cluster):
    def load(via):
        while not is_over.is_set():
            listing = lambda: {"title": " ".join(f"w{next(numbers) % step}" for step in (37, 1000, 10 ** 9) * 10), "serials": next(numbers)}
            lines = [it for _ in range(3000) for it in ({"index": {}}, listing())]
            cluster.ask("POST", "/shop/_bulk?timeout=30s&filter_path=errors", lines, via=via, headers={"Idempotency-Key": str(next(numbers))})

    assert all(fill(cluster))
    is_over, numbers = threading.Event(), itertools.count()
    cluster.kill("b1")
    for via in ("a1", "c1") * 3:
        threading.Thread(target=load, args=[via], daemon=True).start()
    time.sleep(60)
    say(f"with {cluster.must('GET', '/shop/_count?timeout=60s')['count']} listings, the largest node took {cluster.peak_mb} MB")
    assert cluster.peak_mb < MEMORY_MB, "the control failed"
    with flood(cluster, lambda: {**COSTLY, "size": 5000}):
        cluster.start("b1")
        until(cluster.is_green, 60)
        time.sleep(10)
    is_over.set()
    say(f"the largest node took {cluster.peak_mb} MB")
    return cluster.peak_mb > MEMORY_MB and f"a node with --memory of {MEMORY_MB} MB took {cluster.peak_mb} MB"


Guarded(19360, memory=f"{MEMORY_MB}M").attack(attack)
