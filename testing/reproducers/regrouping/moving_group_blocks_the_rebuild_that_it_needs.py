#!/usr/bin/env python3
"""With two replicas down, a dead node is never rebuilt on a node that has just been added, and writes stay down.

Promised (93 and 94, docs/changing-a-cluster.md, "Removing" and "Dead nodes"): every move and removal is finished, whichever nodes die
on the way. A dead node's replicas are rebuilt on the other nodes of its zone, and a removal "waits for one to return or be added".

What happens: b2 is down, and c2 dies for good, so the watermark stands. The operator adds c3, and some seconds later removes c2. The
removal never ends, and no write is taken, until b2 returns. The status shows one move of a group to c3, for ever.

Cause: a node takes one replica at a time (`next_move`, crates/coordinator/src/roster/moves.rs). To even the load out, c3 is given half of
the partitions, and then a group. That group asks for its hand-over only once it holds every sealed epoch (`take_over`,
crates/replica/src/node/tenancy.rs). The feeds of those wait for a second replica of the other partitions, whose moves wait for the
group's. `revise` never calls a move off in favour of a partition.

Control: the same faults and the same removal, with the new node added beforehand. The partitions then go first, and writes resume
within seconds, though b2 is still down.
"""
from hand_started import *


def is_calm(c, nodes):
    status = c.status()
    return len(status["nodes"]) == nodes and c.is_green() and not status["moves"]


def remove(c, dead, what):
    c.must("DELETE", f"/_epochal/nodes/{dead}")
    began = time.time()
    has_resumed = until(c.takes_writes, 45)
    say(f"{what}: " + (f"writes resume after {time.time() - began:.0f} s" if has_resumed else "no write is taken for 45 s"))
    return has_resumed


def body(c):
    c.must("POST", "/shop/_bulk", [line for n in range(200) for line in ({"index": {}}, {"title": f"oak w{n}"})])
    c.add("c3", "documents,terms")
    assert until(lambda: is_calm(c, 7), 60)
    c.kill("b2", "c2")
    time.sleep(5)
    assert remove(c, "c2", "the new node was added before the faults"), "the control failed"
    c.start("b2")
    assert until(lambda: is_calm(c, 6), 60)

    c.kill("b2", "c3")
    time.sleep(5)
    c.add("c4", "documents,terms")
    time.sleep(5)
    if not remove(c, "c3", "the new node was added after them"):
        say("the moves that are not handed over:", [move for move in c.status()["moves"] if not move["handed_over"]])
        return "the removal of a dead node never ends, and the writes that wait for it stay down"


roles = {zone + "1": "gateway,coordinator" for zone in "abc"} | {zone + "2": "documents,terms" for zone in "abc"}
HandStarted(roles).attack(body)
