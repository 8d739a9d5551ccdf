#!/usr/bin/env python3
"""A cluster never comes up again if one member moves with its disk, and the machines were stopped over 30 s apart.

Promised (120, docs/changing-a-cluster.md, "Replacing"): "Members may also move with their disks, even all at once while the
cluster is down. Give every node the new seeds." And (159, docs/troubleshooting.md): "The absent member votes again by
itself, as soon as all three run."

What happens: an operator stops c1, and 35 s later a1 and b1, all with SIGTERM. a1 moves to another address with its disk,
and all three are started with the new seeds. All three run with whole disks, but no leader is ever elected, and every read
and write gets a 503. The status names no obstacle, no vacant seat and no node, and the logs say only that there is no leader.

Cause: the two survivors had vacated c1's seat. `awaits_admission` (crates/consensus/src/incarnation.rs) has a member that is
new at its address wait until its two peers have recorded the move, if those have not moved themselves. It does not ask whether
they can. c1 has no vote until a1 and b1 give it back, so the three wait for each other. That wait sets no obstacle.

Control: the same move, with all three stopped together. The cluster then comes up within seconds.
"""
from hand_started import *


def stop(c, *names):
    for name in names:
        c.signal(name, signal.SIGTERM)
    assert until(lambda: not any(map(c.pid, names)), 20, 0.05)


def move_a1(c, what):
    stop(c, "a1", "b1", "c1")
    c.move("a1")
    c.start("a1", "b1", "c1")
    began = time.time()
    is_up = until(lambda: c.takes_writes("b1") and c.is_green("b1"), 45)
    say(f"{what}: " + (f"green after {time.time() - began:.0f} s" if is_up else "still down after 45 s"))
    return is_up


def body(c):
    c.must("PUT", "/shop/_doc/1", {"title": "oak"})
    assert move_a1(c, "all three were stopped together"), "the control failed"
    stop(c, "c1")
    assert until(lambda: c.status().get("vacant_seat") == "c1", 60), "the seat was not vacated"
    time.sleep(1)
    if move_a1(c, "c1 was stopped half a minute earlier"):
        c.must("GET", "/shop/_doc/1")
        return None
    for name in c.nodes():
        status = c.status(name)
        told = {key: status.get(key) for key in ("leader", "vacant_seat", "obstacles")}
        say(f"{name}: a get is answered {c.ask('GET', '/shop/_doc/1', via=name)[0]}, and the status has {told}")
    say("the last line of a1's log:", c.log("a1").splitlines()[-1])
    return "all three members run with whole disks and the right seeds, but the cluster stays down"


HandStarted(dict.fromkeys(["a1", "b1", "c1"], ALL_ROLES)).attack(body)
