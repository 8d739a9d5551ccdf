#!/usr/bin/env python3
"""A replaced machine that starts with an empty disk while its replacement is down takes the name, and shuts that one out.

What happens: a1 is replaced at a new address. Its replacement is stopped, as for a restart, and the old machine starts with
an empty disk. It is taken for a replacement in its turn. The real one comes back with its disk, and is turned away.

Cause: an empty directory under a dead node's name is the whole of the request to replace it, and going back to a former address
is allowed. Only the operator could tell the two apart.
"""
import re
from rig import *


def body(cluster):
    cluster.must("PUT", "/shop/_doc/1", {"title": "Oak table"})
    config = open(f"{cluster.dir}/config/a1.toml").read()
    config = config.replace(re.search(r'listen = "(.*)"', config)[1], f"127.0.0.1:{cluster.port + 30}")
    open(f"{cluster.dir}/new.toml", "w").write(re.sub(r"http = .*", f'http = "127.0.0.1:{cluster.port + 31}"', config))
    command = [cluster.binary, "node", "--config", f"{cluster.dir}/new.toml", "--dir", cluster.data("new")]
    start = lambda: subprocess.Popen(command, stderr=open(f"{cluster.dir}/logs/new.log", "a"))
    cluster.kill("a1")
    replacement = start()
    try:
        assert cluster.cli("nodes", "wait", "a1", "--url", cluster.nodes()["b1"]["url"], timeout=60).returncode == 0
        replacement.kill()
        replacement.wait()
        cluster.wipe("a1")
        cluster.start("a1")
        until(lambda: cluster.is_green("b1"), 20)
        cluster.kill("a1")
        replacement = start()
        if not until(lambda: cluster.is_green("b1"), 15):
            return f"the old machine is off again, the replacement runs, and a1 is {cluster.states('b1')['a1']}"
    finally:
        replacement.kill()
        replacement.wait()


Cluster(17440, "--nodes", "3", "--memory", "768M").attack(body)
