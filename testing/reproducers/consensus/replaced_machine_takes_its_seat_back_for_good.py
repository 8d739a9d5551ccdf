#!/usr/bin/env python3
"""A member that was replaced under its DNS name takes its seat back from its successor, and keeps it, with no obstacle in the status.

Promised (123, 94, 65; docs/changing-a-cluster.md, Replacing): the old machine "is turned away", and where both have one DNS name, "the
new one then takes its place back by itself". With one node out, requests through the other gateways succeed.

What happens: c1 is paused for 2 s, while a new machine gets its name, registers and claims its seat. The old process wakes, learns that
"another process has registered as c1", and claims the seat anew. The peers' connections still lead to it, so it gets that. The new one
is never told, and stays `catching_up` without a leader for as long as the old one runs. The status calls c1 `failed`, and has no
obstacle. The old gateway is still ready, and takes writes. Once a1 dies, the new c1 answers every read with a 503.

Cause: `Knock` (crates/consensus/src/inbox.rs:73) looks for the seat's holder over the peer's standing link, which leads to the very
process that asks. A superseded process goes on as a member (`Stopped::Superseded`, crates/node/src/lib.rs:286), and nothing ends links to it.

Control (CONTROL=1): the old process is killed instead.
"""
import os
import signal
import time

from netrig import ALL, Net, say, until


def body(net):
    net.lay_out(1)
    net.seeds[2] = net["c1"].host = net.add("c1-new", ALL, name="c1").host = "c1.test"
    a, b, old, new = net.nodes.values()
    for node in (a, b, old):
        node.resolve({"c1.test": old})
        node.start("--found", "3")
    assert until(lambda: net.is_green() and a.takes_writes(), 60), "the cluster was not founded"
    time.sleep(3)

    old.kill() if os.environ.get("CONTROL") else old.signal(signal.SIGSTOP)
    for node in (a, b, new):
        node.resolve({"c1.test": new})
    new.start()
    time.sleep(2)
    old.signal(signal.SIGCONT)
    assert until(lambda: "registered" in new.log(), 30), "the new machine was not let in"

    def states():
        return [it["state"] for node in (a, b, new) for it in node.status()["nodes"] if it["name"] == "c1"]

    time.sleep(3)
    if until(lambda: states() == ["serving"] * 3, 40, 0.5):
        return None
    seen, obstacles = states(), a.status()["obstacles"]
    say("the old machine's readiness is", old.ask("GET", "/_epochal/ready")[0], "and it takes writes:", old.takes_writes())
    a.kill()
    time.sleep(5)
    read = new.ask("GET", "/canary/_search?timeout=2s")[0]
    return f"after 40 s, a1, b1 and the new c1 call c1 {seen}, with the obstacles {obstacles}; without a1, a search at the new c1 gets a {read}"


Net("768M").attack(body)
