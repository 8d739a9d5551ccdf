#!/usr/bin/env python3
"""After a data node is replaced under its DNS name, calls stay with the old machine. The loss of one other node then stops all writes.

Promised (65, 94, 123; docs/changing-a-cluster.md, Replacing): with any one replica of each set out, requests succeed. "The new one is
refused while the old one answers. The guarantees hold whether it is dead or only cut off."

What happens: in a quiet cluster, c2 is cut off, and a new machine gets its name and replaces it. The cut heals after 20 s, and the old
process logs "another process has registered as c2". But an idle connection is never pinged, so it outlasts the cut, and still leads to
that process for as long as it runs, which refuses each call. Under load, it takes a cut of under 3 s.
The status has three durable replicas of everything and no obstacle, and in some runs every node is `serving`. Then a2
dies, and the gateways can stage no slice at a second replica. With FAULT=none the old machine is never cut off: the new one is not
refused, and the same follows. FAULT=freeze pauses it instead.

Cause: a link is kept by address for as long as it answers (crates/platform/src/rpc/link.rs), and a new incarnation at the same address
ends none. A superseded process keeps its connections (`Stopped::Superseded`, crates/node/src/lib.rs:286). The check before a
registration opens a new connection, so it finds only the newcomer (`CallBack`, crates/coordinator/src/server/mod.rs:134).

Control (CONTROL=1): the old process is killed instead.
"""
import os
import signal
import time

from netrig import Clients, Net, say, until

FAULT = "kill" if os.environ.get("CONTROL") else os.environ.get("FAULT", "cut")


def body(net):
    gateways = [net.add(f"{zone}1", "gateway,coordinator") for zone in "abc"]
    victim, _, old = [net.add(f"{zone}2", "documents,terms") for zone in "abc"]
    new = net.add("c2-new", "documents,terms", name="c2")
    new.host = old.host = "c2.test"
    for node in net.nodes.values():
        node.resolve({"c2.test": old})
        if node is not new:
            node.start(*["--found", "6"] * (node in gateways))
    assert until(lambda: net.is_green() and gateways[0].takes_writes(), 60), "the cluster was not founded"
    clients = Clients(gateways, 3, 1)
    time.sleep(3)
    clients.stop()
    time.sleep(2)

    others = [node for node in net.nodes.values() if node is not old]
    {"kill": old.kill, "cut": lambda: net.cut([old], others), "freeze": lambda: old.signal(signal.SIGSTOP), "none": lambda: None}[FAULT]()
    for node in others:
        node.resolve({"c2.test": new})
    new.start()
    time.sleep(float(os.environ.get("SECONDS_AWAY", "20")))
    old.signal(signal.SIGCONT)
    net.cut()
    time.sleep(15)
    status = gateways[0].status()
    say("states:", sorted((it["name"], it["state"]) for it in status["nodes"]), "obstacles:", status["obstacles"])

    victim.kill()
    if not until(lambda: all(gateway.takes_writes() for gateway in gateways), 20):
        stuck = [gateway.name for gateway in gateways if not gateway.takes_writes()]
        old.kill()
        is_cured = until(lambda: all(gateway.takes_writes() for gateway in gateways), 20)
        return f"20 s after a2 alone has died, {stuck} take no write" + "; turning the replaced machine off cures that" * is_cured


Net("768M").attack(body)
