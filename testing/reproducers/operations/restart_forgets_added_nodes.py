#!/usr/bin/env python3
"""`cluster add` beside a `cluster restart`: both exit 0, and the new nodes vanish from cluster.json with half of all replicas.

`cluster down` then leaves them running, `cluster up` and `cluster start` never start them again, and so after the next reboot
nothing is served. The cause: `restart` reads cluster.json once, lets go of the lock between nodes, and writes its old list back
at each start (`cluster/start.rs`, `start_under`). CONTROL=1 lets the restart end before the nodes are added.
"""
from rig import *

ADDED = ["a2", "b2", "c2"]


def body(c):
    c.must("POST", "/_bulk", [line for n in range(500) for line in ({"index": {"_index": "shop", "_id": str(n)}}, {"n": n})])
    restart = subprocess.Popen([c.binary, "cluster", "restart", "--dir", c.dir], stderr=subprocess.PIPE, text=True)
    try:
        assert restart.stderr.readline().startswith("restarting")
        if os.environ.get("CONTROL"):
            restart.wait(120)
        added = c.command("add", "--nodes", "3")
        restart.communicate(timeout=120)
        say("add exited", added.returncode, "and restart", restart.returncode)
        members, listed = sorted(c.states()), sorted(c.nodes())
        say("the cluster has", members, "and cluster.json", listed)
        assert members
        if members == listed:
            return None
        assert c.command("down").returncode == 0
        left = [name for name in ADDED if c.pid(name)]
        c.kill(*ADDED)  # As a reboot would.
        try:
            up = c.command("up", timeout=20).returncode
        except subprocess.TimeoutExpired:
            up = "still waits after 20 s"
        return (f"cluster.json lost {sorted(set(members) - set(listed))}. `down` left {left} running. After a reboot `up` {up}, "
                f"`start a2` says {c.command('start', 'a2').stderr.strip()!r}, and a count gets {c.ask('GET', '/shop/_count')[0]}")
    finally:
        restart.kill()
        c.kill(*ADDED)


Cluster(23100, "--memory", "1G").attack(body)
