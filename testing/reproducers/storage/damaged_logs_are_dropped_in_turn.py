#!/usr/bin/env python3
"""Each replica's log has one bad record, and no two the same. Two replicas delete theirs, and with them the third's bad record.

Cause: a replica removed its damaged log as soon as a peer offered a copy, before it had fetched anything.

It passes if the cluster serves every document after a restart, or if a salvage has them all.
"""
import glob
from rig import *


def body(c):
    # Each scrub then comes round a little after that of the node before.
    for name in c.nodes():
        c.kill(name)
        c.start(name)
        assert until(c.is_green, 20)
        time.sleep(0.7)
    for n in range(30):
        c.must("PUT", f"/shop/_doc/{n}", {"title": f"mark{n}x"})
    # Until then, the slices are still staged.
    time.sleep(8.5)
    for name, bad in zip(c.nodes(), (5, 15, 25)):
        path = sorted(glob.glob(c.data(name) + "/partition-0/log/*.log"))[-1]
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), b"M", file.read().index(f"mark{bad}x".encode()))
    until(lambda: [node["damage_found"] > 0 for node in c.status()["nodes"]] == [True] * 3, 20)
    time.sleep(1)
    c.kill(*c.nodes())
    c.start(*c.nodes())
    if until(lambda: c.takes_writes() and all(c.ask("GET", f"/shop/_doc/{n}")[0] == 200 for n in range(30)), 10):
        return None
    c.kill(*c.nodes())
    salvage = c.cli("salvage", c.dir + "/salvage", *map(c.data, c.nodes()), "--accept-loss")
    say(salvage.returncode, salvage.stdout, salvage.stderr)
    if json.load(open(c.dir + "/salvage/manifest.json"))["indexes"]["shop"]["documents"] != 30:
        return "a record that two disks had whole is on none"


Cluster(12600, "--memory", "1G", "--partitions", "1", "--groups", "1").attack(body)
