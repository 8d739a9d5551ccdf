#!/usr/bin/env python3
"""A new cluster is founded only by chance while one member of a lost cluster still runs and calls the addresses that its peers had.

a1 and b1 lose their disks, so the operator founds a new cluster to restore into: on those two machines, and on a spare c2. c1 has the last disk
of the old cluster, and is left as it is. No new node has it in its seeds. a1 and b1 drop out once a second, until an election fits between two of its calls, and say only
that there is "another process in this one's seat".

Promised by the fix of A9: a member with an empty disk believes no other cluster.
Cause: a member with an empty disk takes envelopes from any cluster, and relies on tickets to keep others out. `Links::admit` in `consensus/links.rs`
calls `Holders::doubt` before it looks at the ticket, so the other cluster's tenures pass for those of a successor.
Control (CONTROL=1): the old cluster's members have never restarted, so that their tenures are zero.
"""
from hand_started import *


def body(c):
    for name in [] if os.environ.get("CONTROL") else c.roles:
        c.kill(name)
        c.start(name)
        assert until(lambda: c.is_green() and c.takes_writes(name), 30)
    c.kill("a1", "b1")
    c.wipe("a1")
    c.wipe("b1")
    c.roles["c2"] = ALL_ROLES
    c.move("c2")
    c.ports["c1"] = c.ports["c2"]  # The third seed.
    c.start("a1", "b1", "c2", flags=["--found", "3"])
    began = time.time()
    is_founded = until(lambda: c.is_green() and c.takes_writes(), 60)
    dropped = [c.log(name).count("another process in this one's seat") for name in ("a1", "b1")]
    if not is_founded or sum(dropped) > 4:
        return f"a1 and b1 dropped out {dropped} times in {time.time() - began:.0f} s; founded: {is_founded}"


HandStarted({name: ALL_ROLES for name in ("a1", "b1", "c1")}).attack(body)
