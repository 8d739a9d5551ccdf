#!/usr/bin/env python3
"""With zone c dead, `evacuate b` (one wrong letter) is accepted. It moves b's copies to a and deletes them from b, so some sets have both
living copies in zone a. Its other moves go to the dead nodes, and never end.

Promised (196; docs/changing-a-cluster.md): it "rebuilds the zone's replicas in the other two", after which any one data node can fail.
Cause: `evacuate` in crates/coordinator/src/roster/evacuation.rs counts the nodes of the other zones, dead or not.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop/_doc/1", {"n": 1})
    for stop in (signal.SIGSTOP, signal.SIGKILL):
        c.signal("c1", stop), c.signal("c2", stop)
        assert until(lambda: [c.states().get(it) for it in ("c1", "c2")] == ["unreachable"] * 2 and c.takes_writes(), 30)
        status, answer = c.ask("PUT", "/_epochal/evacuation/b?timeout=30s")
        if status != 400 or "zone c" not in str(answer):
            return f"the order got a {status}: {answer}"
    c.must("PUT", "/_epochal/evacuation/c?timeout=30s")


Cluster(14500, "--memory", "1G", "--nodes", "6").attack(body)
