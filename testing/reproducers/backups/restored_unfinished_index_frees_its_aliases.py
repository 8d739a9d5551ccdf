#!/usr/bin/env python3
"""Promise 153: an unfinished index stays marked, with its aliases reserved, through a backup and a restore.
Trigger: a `restore` is killed. The cluster is backed up, and that backup is restored.
Cause: a saved definition has only the aliases that were given, and not those that the index's fill reserves.
Control: before the second restore, the same write is refused.
"""
from rig import *


def body(c):
    def run(*words):
        assert c.cli(*words, "--dir", c.dir).returncode == 0

    fills = lambda: c.must("GET", "/_epochal/fills")["fills"]
    c.must("PUT", "/shop-1", {"aliases": {"shop": {}}})
    c.must("POST", "/shop/_bulk?timeout=60s", [it for id in range(50000) for it in ({"index": {}}, {"price": id})])
    run("backup", f"{c.dir}/first")
    c.must("DELETE", "/shop-1")
    restore = subprocess.Popen([c.binary, "restore", f"{c.dir}/first", "--dir", c.dir])
    until(fills, 20, 0.002)
    restore.kill(), restore.wait()
    assert c.ask("PUT", "/shop/_doc/1", {"price": 1})[0] == 400, "the control failed"
    say(fills())
    run("backup", f"{c.dir}/second")
    c.must("DELETE", "/shop-1")
    run("restore", f"{c.dir}/second")
    say(fills())
    status, answer = c.ask("PUT", "/shop/_doc/1", {"price": 1})
    return status != 400 and f"a write by the alias got a {status}, and made an index called {answer.get('_index')}"


Cluster(14300, "--memory", "1G").attack(body)
