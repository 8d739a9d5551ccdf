#!/usr/bin/env python3
"""Beside a vacant seat, a member with an empty disk never joins the other survivor if that has restarted. Nothing is served.

Promised (289, 158; docs/troubleshooting.md, When a zone is down): "any other node can restart at its address, even with an old or empty
disk". "If one of the two survivors is lost for good, and the other's disk is no older copy, an empty disk at the lost one's address
brings it back."

What happens: c1 is down, and its seat is vacant. a1 and b1 lose power, and a1 its disk. Both start again, b1 with its own disk, which
has everything and says that the seat is vacant. a1 refuses it for good: "b1 is of cluster ..., which no other seed bears out". The
obstacle says to start b1 and c1 "with their disks". `--without-seed` does not help, so all waits for the lost zone.

Cause: an empty member believes a lone peer only if that names it as its `partner` (crates/platform/src/rpc/identity.rs:136). A member
sets that only when it takes part (`publish_seating`, crates/consensus/src/context.rs:167), which b1 cannot before it has heard from a1.

Control (CONTROL=1): b1 does not restart.
"""
import os
import time

from netrig import Net, until


def body(net):
    net.found(1)
    a, b, c = net.nodes.values()
    assert until(a.takes_writes, 30), "the cluster takes no writes"
    c.kill()
    assert until(lambda: a.status()["vacant_seat"] == b.status()["vacant_seat"] == "c1", 30), "the seat was not vacated"
    assert until(a.takes_writes, 30), "two members take no writes"
    a.must("PUT", "/shop/_doc/1", {"n": 1})
    time.sleep(2)

    a.kill()
    a.wipe()
    if not os.environ.get("CONTROL"):
        b.kill()
        b.start()
        time.sleep(1)
    a.start()
    if not until(b.takes_writes, 45):
        return f"after 45 s nothing is served: {b.status().get('obstacles')}"
    a.must("GET", "/shop/_doc/1")


Net("768M").attack(body)
