#!/usr/bin/env python3
"""If a cluster's first `up` was interrupted, and it has served and been stopped, an `up` with its disks missing founds an empty one.

Promised: cluster/directory.rs: `founding` "exists until a command has seen the cluster founded"; settings.rs: "a wiped coordinator must not found a second cluster".
Cause: only `add`, `remove`, `replace`, `restart` and an `up` that succeeds remove that file. `down` and `start` do not.
CONTROL=1 lets the first `up` end.
"""
from rig import *


class Interrupted(Cluster):
    def up(self):
        up = subprocess.Popen([self.binary, "cluster", "up", "--dir", self.dir, "--port", str(self.port), *self.flags], stdout=subprocess.DEVNULL)
        if not os.environ.get("CONTROL"):
            assert until(lambda: os.path.exists(f"{self.dir}/cluster.json") and self.pid("c1"), 30, 0.001)
            up.terminate()
        up.wait(120)


def body(c):
    assert until(lambda: c.takes_writes() and c.is_green(), 60)
    c.must("PUT", "/shop/_doc/1", {"title": "oak"})
    c.kill("b1")
    c.start("b1")
    assert c.command("down").returncode == 0
    os.rename(f"{c.dir}/data", f"{c.dir}/not-mounted")
    try:
        say("`up` exited", c.command("up", timeout=15).returncode)
    except subprocess.TimeoutExpired:
        say("`up` waits")
    read = c.ask("GET", "/shop/_doc/1")[0]
    return read == 404 and c.takes_writes() and "an acknowledged document is a 404, and a second cluster takes writes"


Interrupted(23920, "--memory", "1G").attack(body)
