#!/usr/bin/env python3
"""With zone c dead, `evacuate b` (one wrong letter) is accepted. It moves b's copies to a and deletes them from b, so some sets have both
living copies in zone a. Its other moves go to the dead nodes, and never end.

Promised (196; docs/changing-a-cluster.md): it "rebuilds the zone's replicas in the other two", after which any one data node can fail.
Cause: `evacuate` in crates/coordinator/src/roster/evacuation.rs counts the nodes of the other zones, dead or not.
Control (CONTROL=1): zone c is evacuated, and zone b keeps a copy of every set.
"""
from rig import *


def body(c):
    sets = lambda: {it for node in ("b1", "b2") for it in os.listdir(c.data(node)) if it.startswith(("partition-", "group-"))}
    c.must("PUT", "/shop/_doc/1", {"n": 1})
    before = sets()
    c.kill("c1", "c2")
    assert until(lambda: [c.states().get(it) for it in ("c1", "c2")] == ["unreachable"] * 2, 30)
    status, _ = c.ask("PUT", "/_epochal/evacuation/" + ("c" if os.environ.get("CONTROL") else "b"))
    time.sleep(15)
    gone = sorted(before - sets())
    return gone and f"the order got a {status}, zone b has given up {gone}, and these moves stand still: {c.status()['moves']}"


Cluster(14500, "--memory", "1G", "--nodes", "6").attack(body)
