#!/usr/bin/env python3
"""When two members run and serve nothing because one's seat is vacant, the status and the logs give no reason or cure.

Promised (289, docs/api.md, "Endpoints"): the status's `obstacles` says what a member of the coordinator waits for, and what cures that.

What happens: c1 is paused until its seat is vacant. a1 is then lost, and c1 returns. That b1 and c1 serve nothing is documented. But
`obstacles` is empty. If c1 is restarted, an obstacle recommends `--without-seed`. An operator who follows that gets an empty `obstacles`
again, and a cluster that stays down. Nothing names `--lost-for-good`, which is the cure, and c1 logs only that there is no leader.

Cause: `Obstacle` (crates/consensus/src/context.rs) covers only a member's recovery. `Coordinator::obstacle`
(crates/coordinator/src/server/obstacle.rs) has no words for members that take part, and lack a peer with a vote.

Control: the restarted c1, which waits for a1, does have an obstacle. And the documented flags do bring the cluster back.
"""
from hand_started import *


def obstacles(c, when):
    time.sleep(6)
    assert not c.takes_writes("b1"), "the cluster was to be down"
    found = [obstacle for via in ("b1", "c1") for obstacle in c.status(via).get("obstacles", [])]
    say(f"{when}: {found[:1]}")
    return found


def body(c):
    c.signal("c1", signal.SIGSTOP)
    assert until(lambda: c.status().get("vacant_seat") == "c1", 60), "the seat was not vacated"
    time.sleep(1)
    c.kill("a1")
    c.signal("c1", signal.SIGCONT)
    at_first = obstacles(c, "c1 is back")
    c.kill("c1")
    c.start("c1")
    assert obstacles(c, "c1 has restarted"), "the control failed"
    without = ["--without-seed", f"127.0.0.1:{c.ports['a1']}"]
    c.kill("c1")
    c.start("c1", flags=without)
    at_last = obstacles(c, "c1 has restarted with --without-seed")
    c.kill("c1")
    c.start("c1", flags=[*without, "--lost-for-good"])
    assert until(lambda: c.takes_writes("b1"), 30), "the documented cure failed"
    if not (at_first and at_last):
        return "the cluster is down for a vacant seat, and the status names no obstacle"


HandStarted(dict.fromkeys(["a1", "b1", "c1"], ALL_ROLES)).attack(body)
