#!/usr/bin/env python3
"""A `finish-upgrade` that was refused is carried out later, by a paused gateway that wakes. There is no way back from it.

The command gave up on that gateway, and the next refused. The order has no deadline in the log. CONTROL=1 leaves that gateway
out of `--url`.
"""
from rig import *


def body(c):
    assert c.command("add", "--roles", "gateway", "--nodes", "2").returncode == 0
    del os.environ["EPOCHAL_MAX_VERSION"]
    assert c.command("restart", "a1", "b1", "c1", "a2").returncode == 0
    c.must("PUT", "/shop/_doc/1", {"n": 1}, via="a2")
    c.signal("a2", signal.SIGSTOP)
    time.sleep(1)
    urls = [c.nodes()[name]["url"] for name in (["b1"] if os.environ.get("CONTROL") else ["a2", "b1"])]
    finish = c.cli("nodes", "finish-upgrade", "--url", ",".join(urls))
    assert finish.returncode == 1 and "upgrade or remove b2" in finish.stderr, finish
    assert c.command("restart", "b2").returncode == 0
    assert c.status()["cluster_version"] == 9
    c.signal("a2", signal.SIGCONT)
    return until(lambda: c.status()["cluster_version"] > 9, 5) and "the only order was refused, and yet the upgrade is finished"


os.environ["EPOCHAL_MAX_VERSION"] = "9"
Cluster(23800, "--memory", "1G").attack(body)
