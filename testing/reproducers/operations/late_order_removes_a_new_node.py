#!/usr/bin/env python3
"""An order that a paused gateway finds in its socket is carried out however long ago it was given, and removes a new node.

`nodes remove` gives up on that gateway after 6 s, and has the next carry the order out. Later `cluster add` uses the name again.
When the gateway wakes, it sends the old order, which has no deadline in the log. CONTROL=1 leaves that gateway out of `--url`.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop/_doc/1", {"n": 1})
    assert c.command("add", "--roles", "gateway").returncode == 0
    assert c.command("add").returncode == 0
    url = lambda name: c.nodes()[name]["url"]
    c.signal("a2", signal.SIGSTOP)
    urls = url("b1") if os.environ.get("CONTROL") else f"{url('a2')},{url('b1')}"
    assert c.cli("nodes", "remove", "b2", "--url", urls).returncode == 0
    assert c.command("remove", "b2").returncode == 0
    assert c.command("add").returncode == 0
    assert c.states()["b2"] == "serving"
    say("b2 has been removed, and a new b2 serves")
    c.signal("a2", signal.SIGCONT)
    is_ousted = lambda: not any(node["name"] == "b2" and not node["leaving"] for node in c.status()["nodes"])
    return until(is_ousted, 8) and "the new b2 is being removed, by an order that was for the old one"


Cluster(23700, "--memory", "1G").attack(body)
