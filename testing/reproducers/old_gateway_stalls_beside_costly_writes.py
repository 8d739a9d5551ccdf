#!/usr/bin/env python3
"""During an upgrade, costly patches stop all writes through a gateway of the last release, also ordinary ones.

Promised: docs/upgrading.md: "Requests through the gateways that stay up do not fail", and "Run like that for as long as you like".
Cause: such a gateway asks again for its whole batch, and upgraded replicas refuse a batch of several requests for as long as they are in debt
(crates/replica/src/partition/mod.rs, `screen`: `Finding::Mixed`). Costly writes through upgraded gateways keep that debt standing.
Control: the same load before any node is upgraded. PREVIOUS names the program of the last release. Without it all nodes are of this build, and only the control runs.
"""
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from rig import *


def load(c):
    end = time.time() + 12

    def write(writer):
        statuses = []
        while time.time() < end:
            if writer == 0:
                statuses.append(c.ask("PUT", "/other/_doc/1", {"n": 1}, via="c1")[0])
            else:
                patch = {"doc": {"n": time.time_ns()}}
                statuses.append(c.ask("POST", "/shop/_update/1", patch, via=["a1", "b1", "c1"][writer % 3])[0])
            time.sleep(0.02)
        return statuses

    with ThreadPoolExecutor(37) as pool:
        small, *costly = pool.map(write, range(37))
    say("ordinary writes through c1:", dict(Counter(small)), "patches:", dict(Counter(sum(costly, []))))
    return sum(status != 200 for status in small)


def body(c):
    assert until(c.takes_writes, 30)
    c.must("PUT", "/other/_doc/1", {"n": 0})
    c.must("PUT", "/shop/_doc/1?timeout=30s", {"text": " ".join(f"w{n % 5000}" for n in range(10_400)), "n": 0})
    failed = load(c)
    if "PREVIOUS" not in os.environ:
        return failed and f"{failed} ordinary writes failed, though all nodes are of one build"
    assert failed == 0, "the control failed"
    c.binary = os.path.abspath(sys.argv[1])
    assert c.command("restart", "a1", "b1").returncode == 0
    time.sleep(5)
    return (failed := load(c)) and f"{failed} ordinary writes to another index failed, at a gateway that stayed up"


cluster = Cluster(24000, "--memory", "1G")
cluster.binary = os.path.abspath(os.environ.get("PREVIOUS", sys.argv[1]))
cluster.attack(body)
