#!/usr/bin/env python3
"""One write by an alias during a restore makes an index of that name. The restore then fails at its very end, and gives no index its aliases.

Promised: docs/operations.md: "Clients may write meanwhile."
Cause: crates/epochal/src/backup/restore.rs: aliases come last, and nothing keeps their names meanwhile.
Control: the same write by the index's own name. It passes too if the write is refused.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)
    c.must("DELETE", "/canary")
    c.must("PUT", "/shop", {"aliases": {"live": {}}})
    c.must("PUT", "/sellers", {"aliases": {"people": {}}})
    for _ in range(10):
        c.must("POST", "/live/_bulk?timeout=60s", [{"index": {}}, {"price": 1}] * 5000)
    assert c.cli("backup", f"{c.dir}/backup", "--dir", c.dir).returncode == 0

    def outcome(name):
        c.must("DELETE", "/shop"), c.must("DELETE", "/sellers")
        restore = subprocess.Popen([c.binary, "restore", f"{c.dir}/backup", "--dir", c.dir])
        assert until(lambda: (answer := c.ask("GET", "/shop/_count"))[0] == 200 and answer[1]["count"], 60, 0.01)
        status = c.ask("PUT", f"/{name}/_doc/1?timeout=60s", {"price": 2})[0]
        return status, restore.wait(120), c.must("GET", "/live/_count")["count"], c.ask("GET", "/people/_count")[0]

    assert outcome("shop") == (201, 0, 50001, 200), "the control failed"
    status, code, count, other = outcome("live")
    return code != 0 and f"the write got a {status}, the restore exited with {code}, live has {count} documents, and another index's alias gives a {other}"


Cluster(24000, "--memory", "1G").attack(body)
