#!/usr/bin/env python3
"""A cluster whose addresses are changed from IPs to DNS names while it is down takes itself for its own copy, and never starts.

Promised (docs/changing-a-cluster.md): "Members may also move with their disks, even all at once while the cluster is down. Give every node the new seeds."
Cause: `running_twin` (coordinator/src/server/mod.rs) asks the addresses on record. Those still reach the very same processes, whose roster has no new seed yet.
Control: CONTROL=1 moves to 127.0.0.2, so that nothing answers at the old addresses.
"""
from rig import *

HOST = "127.0.0.2" if os.environ.get("CONTROL") else "localhost"


def body(c):
    assert until(c.takes_writes, 30)
    c.must("PUT", "/shop/_doc/1", {"title": "Oak table"})
    c.command("down")
    for name in c.nodes():
        path = f"{c.dir}/config/{name}.toml"
        lines = [it.replace("127.0.0.1", HOST) if it.startswith(("listen", "advertise", "seeds")) else it for it in open(path)]
        open(path, "w").writelines(lines)
    c.start(*c.nodes())
    if not until(lambda: c.is_green() and c.takes_writes(), 40):
        for name in c.nodes():
            say(name, "runs:" if c.pid(name) else "has exited:", c.log(name).splitlines()[-1])
        return f"no write is taken after 40 s: {c.states()}"
    c.must("GET", "/shop/_doc/1")


Cluster(10000, "--nodes", "3", "--memory", "768M").attack(body)
