#!/usr/bin/env python3
"""A replacement that moves, with its current disk, to the address of the machine that it replaced is taken for that machine.

Machine X dies, and a1 is replaced on a spare. Later the cluster is stopped, the spare's disk goes into the repaired X, and all start
with the first seeds. Nothing is served again: b1 and c1 wait for a1, and say "Start that one with its disk", which has been done.
`--take-back` does not help. Moved while the others run, a1 alone is turned away, as "replaced by" its own last address. So is a data node.

Promised (docs/changing-a-cluster.md, docs/guarantees.md): members may move with their disks, even all at once while the cluster is down.
Only a node's name, zone and roles must stay.
Cause: `Roster::objection` and `Roster::successor` in `coordinator/roster/mod.rs` know a replaced machine by its address alone, for ever,
and `--take-back` counts only for an empty directory.
Control: the same move to an address that a1 has never had. The mover is given `--take-back` both times, so a fix may ask for that.
"""
from hand_started import *


def body(c):
    def move_while_down(port):
        c.kill(*c.roles)
        c.ports["a1"] = port
        c.start("a1", flags=["--take-back"])
        c.start("b1", "c1")
        return until(lambda: c.is_green("b1") and c.takes_writes("b1"), 45)

    first = c.ports["a1"]
    c.kill("a1")
    c.wipe("a1")
    c.move("a1")
    c.start("a1")
    assert until(lambda: c.is_green() and c.takes_writes(), 30), "a1 was not replaced"
    assert move_while_down(c.ports["a1"] + 1), "the control failed"
    if not move_while_down(first):
        return f"the cluster does not serve, and b1 logs: {c.log('b1').splitlines()[-1]}"


HandStarted({name: ALL_ROLES for name in ("a1", "b1", "c1")}).attack(body)
