#!/usr/bin/env python3
"""A replica that has just caught up refuses slices for 4 s or more, so writes fail if it is needed then, though health was green.

Promised (65, API.md, "Failures"): "With any one replica of each group out of action, requests succeed". And (68,
docs/guarantees.md): with one node out, acknowledgements stop for at most 250 ms, or 1 s if the leader was hit.

What happens: nodes of 768M take 20 small bulks a second, each answered within a tenth of a second. b1 is paused for 25 s, and
catches up. Once all three nodes are `serving`, c1 is killed. Writes then stop for about 3 s, and those of about a second get a 429, "the
replicas are being sent more than their memory allows". The same happens with no fault at all when nodes are added to all three
zones, since a partition's three new replicas catch up and take over together (88, docs/changing-a-cluster.md).

Cause: `Partition::apply_record` (crates/replica/src/partition/mod.rs) charges the write throttle for every epoch that it applies,
unless that was sealed before the replica was opened. Epochs that are far behind the horizon hold no memory, yet their bytes put the
throttle into its greatest debt, of 7 s. Neither the node's state nor a hand-over waits for that to be paid.

Control: c1 is killed under the same writes, without the pause of b1 before. No write fails then.
"""
from hand_started import *


def kill_c1(c, writes, what):
    assert until(c.is_green, 60, 0.05)
    began = time.time()
    c.kill("c1")
    time.sleep(6)
    return writes.judge(what, began, time.time())


def body(c):
    writes = SteadyWrites(c, rate=20, documents=30)
    time.sleep(10)
    assert kill_c1(c, writes, "c1 is killed") == 0, "the control failed"
    c.start("c1")
    assert until(c.is_green, 60)
    time.sleep(5)
    c.signal("b1", signal.SIGSTOP)
    time.sleep(25)
    c.signal("b1", signal.SIGCONT)
    time.sleep(0.5)
    if failed := kill_c1(c, writes, "c1 is killed once b1 has caught up"):
        return f"{failed} writes were refused with one node down, after all nodes had been serving"


Cluster(30000, "--memory", "768M").attack(body)
