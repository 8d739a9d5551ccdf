#!/usr/bin/env python3
"""All three members run, two with their own disks, yet the cluster serves nothing for good, and the status names no obstacle.

Promised (159, 289): the absent member votes again as soon as all three run; `obstacles` says what a member waits for, and what cures that.
What happens: c1 is away until its seat is vacant. b1's machine dies, and c1 comes back. The operator follows "Replacing" in docs/changing-a-cluster.md:
both others run, b1 is started at a new address, and the others get the new seeds. They are then restarted.
Cause: the new b1 stays in `awaits_admission` (crates/consensus/src/incarnation.rs), which no peer can give beside a vacant seat, and has cleared its obstacle.
Control (CONTROL=1): the empty b1 starts at its old address. The script also follows the obstacle's advice.
"""
from hand_started import *


def body(c):
    c.must("PUT", "/shop/_doc/1", {"n": 1})
    c.kill("c1")
    assert until(lambda: c.status().get("vacant_seat") and c.takes_writes(), 90)
    time.sleep(1)
    c.kill("b1")
    c.wipe("b1")
    c.start("c1")
    time.sleep(5)
    if not os.environ.get("CONTROL"):
        c.move("b1")
    c.start("b1")
    for name in "a1", "c1":
        time.sleep(3)
        c.kill(name)
        c.start(name)
    cure = f"--without-seed 127.0.0.1:{c.ports['b1']} --lost-for-good"
    if not until(lambda: cure in str(c.status().get("obstacles")) or c.takes_writes(), 60):
        return "all three members run, nothing is served, and the status names no cure"
    if not c.takes_writes():
        c.kill("a1")
        c.start("a1", flags=cure.split())
    if not until(lambda: c.is_green() and c.takes_writes() and c.ask("GET", "/shop/_doc/1", via="b1")[0] == 200, 60):
        return f"the cure did not help: {c.states()} {c.status().get('obstacles')}"


HandStarted({name: ALL_ROLES for name in ("a1", "b1", "c1")}).attack(body)
