#!/usr/bin/env python3
"""Beside a vacant seat, the machine that a member has moved from takes its seat though it was refused, and keeps the member out for good.

Promised (123, 158, 289): a machine that was given up and starts again is turned away. Beside a vacant seat, any other node can restart
at its address, even with an empty disk, and requests resume by themselves. One of a node's seeds may be out of date.

What happens: b1 moves to a new address with a copy of its directory. The old machine boots again, and is refused: "b1 is running at
...". Zone a is lost, and its seat vacated. b1 then comes back with an empty disk. Meanwhile c1 has fallen back on its seed, and has let
the refused process take the seat, which has no replica that counts. b1 is told that "c1 is of cluster ..., which no other seed bears
out". Nothing is served, even once the old machine is off again.

Cause: a node whose registration is refused goes on as a member (crates/node/src/lib.rs, the end of `run_incarnations`). `choices`
(crates/coordinator/src/client/seats.rs) rules out a seed that was replaced, but not one that was moved from, and an empty member answers
no probe that would bring the alias back. c1 thus names the old address as its `partner` (crates/platform/src/rpc/identity.rs:136).

Control (CONTROL=1): the old machine stays off.
"""
import os
import signal
import time

from netrig import ALL, Net, say, sh, until


def body(net):
    net.found(1)
    a, old, c = net.nodes.values()
    assert until(a.takes_writes, 30), "the cluster takes no writes"
    a.must("PUT", "/shop/_doc/1", {"n": 1})
    old.kill()
    new = net.add("b1-new", ALL, name="b1")
    sh(f"cp -a {old.dir} {new.dir}")
    net.seeds[1] = new.ip
    new.start()
    assert until(lambda: net.is_green() and new.takes_writes(), 60), "b1 has not moved"
    time.sleep(2)
    if not os.environ.get("CONTROL"):
        net.seeds[1] = old.ip
        old.start()
        net.seeds[1] = new.ip
    time.sleep(4)

    a.kill()
    assert until(lambda: c.status()["vacant_seat"] == "a1" and c.takes_writes(), 30), "the seat was not vacated"
    time.sleep(1)
    new.signal(signal.SIGTERM)
    new.process.wait()
    new.wipe()
    time.sleep(4)
    new.start()
    if until(c.takes_writes, 30):
        c.must("GET", "/shop/_doc/1")
        return None
    say(new.status().get("obstacles"))
    old.kill()
    return "30 s after b1 is back, no write is taken" + ", nor once the old machine is off" * (not until(c.takes_writes, 15))


Net("768M").attack(body)
