#!/usr/bin/env python3
"""`nodes remove` prints "done" and exits 0 while its nodes still hold replicas, if a gateway wakes that has not heard of them.

A gateway takes its roster before it asks the coordinator's members (`gateway/src/status/mod.rs`, `status`), so its first status after
a pause has a fresh leader and the old nodes and moves. The command takes "not listed" for "removed". The operator then stops the
nodes, as the manual says. CONTROL=1 wakes that gateway before the command begins. Needs about a minute.
"""
import random
from rig import *


def body(c):
    text = lambda: " ".join(random.randbytes(6).hex() for _ in range(100))
    for bulk in range(30):
        c.must("POST", "/shop/_bulk?timeout=60s", [line for n in range(500) for line in ({"index": {}}, {"blob": text()})])
    assert c.command("add", "--roles", "gateway", "--nodes", "3").returncode == 0
    assert c.command("remove", "b2", "c2").returncode == 0
    urls = ",".join(c.nodes()[name]["url"] for name in ("a2", "b1"))
    c.signal("a2", signal.SIGSTOP)
    before = set(c.nodes())
    assert c.command("add", "--nodes", "3", timeout=300).returncode == 0
    added = sorted(set(c.nodes()) - before)
    assert c.cli("nodes", "set", "--copy-rate", "1", "--dir", c.dir).returncode == 0
    if os.environ.get("CONTROL"):
        c.signal("a2", signal.SIGCONT)
        assert until(lambda: set(added) <= set(c.states("a2")), 10)

    held = lambda: {node["name"]: node["holds"] for node in c.status("b1")["nodes"] if node["name"] in added}
    remove = subprocess.Popen([c.binary, "nodes", "remove", *added, "--url", urls], stderr=subprocess.PIPE, text=True)
    try:
        assert until(lambda: any(node["leaving"] for node in c.status("b1")["nodes"]), 60, 0.05)
        time.sleep(0.6)
        c.signal("a2", signal.SIGCONT)
        said = remove.communicate(timeout=200)[1]
    finally:
        remove.kill()
    left = {name: sets for name, sets in held().items() if sets}
    say("it exited", remove.returncode, "saying", said.splitlines()[-1:], "and they hold", left)
    if remove.returncode != 0 or not left:
        return None
    c.kill(*added)
    time.sleep(3)
    return f"done, with {left}. Once they are stopped, a count gets {c.ask('GET', '/shop/_count', via='b1')[0]}, and writes are taken: {c.takes_writes('b1')}"


Cluster(23500, "--memory", "1G").attack(body)
