#!/usr/bin/env python3
"""Two listings that a `read` key may ask for stop other clients' writes, or take a node past --memory.

Promised: no request "takes [a node] past its --memory, or stops other clients' writes" (SECURITY.md).

- `_cat/indices` counted every index at once, for each client, outside admission. It was also on no account.
- `GET /_index_template` parsed and wrote every template on the workers, since each alone is too small to leave them.

Many clients repeat each at two gateways, and a bystander writes through the third. The control is `GET /`.
"""
import threading
from rig import *

BUDGET, CLIENTS, LIMIT = 1 << 30, 200, 4


def flood(cluster, path):
    """The slowest write meanwhile, and the most memory that a1 had."""
    go = threading.Event()

    def repeat(via):
        go.wait()
        while time.time() < end:
            cluster.ask("GET", path + "?filter_path=nothing" * ("template" in path), via=via)

    threads = [threading.Thread(target=repeat, args=(via,)) for via in ("a1", "b1") for _ in range(CLIENTS)]
    for thread in threads:
        thread.start()
    end = time.time() + 4
    go.set()
    slowest = memory = 0
    while any(thread.is_alive() for thread in threads):
        began = time.time()
        cluster.ask("PUT", "/tenant-0/_doc/1?timeout=10s", {"title": "oak"}, via="c1")
        slowest, memory = max(slowest, time.time() - began), max(memory, cluster.memory("a1"))
    say(f"{path}: a write took {slowest:.1f} s, and a1 had {memory >> 20} MB")
    return [f"{path} held a write for {slowest:.0f} s"] * (slowest > LIMIT) + [f"{path} took {memory >> 20} MB"] * (memory > BUDGET)


def body(cluster):
    document, fields = {f"f{n}": "oak" for n in range(10)}, {f"f{n}": {"type": "keyword"} for n in range(500)}
    for first in (0, 250, 500):
        cluster.must("POST", "/_bulk?timeout=60s", [it for n in range(first, first + 250) for it in ({"index": {"_index": f"tenant-{n}"}}, document)])
    for n in range(40):
        cluster.must("PUT", f"/_index_template/t{n}", {"index_patterns": [f"t{n}-*"], "template": {"mappings": {"properties": fields}}})
    assert not flood(cluster, "/"), "the machine is too busy to tell"
    return "; ".join(flood(cluster, "/_cat/indices") + flood(cluster, "/_index_template"))


Cluster(27560, "--memory", "1G").attack(body)
