#!/usr/bin/env python3
"""If a cluster's first `cluster up` was interrupted, any later `cluster up` that fails kills all of its nodes.

The nodes outlive the command and serve, but the file `founding` stays, as only an `up` that succeeds removes it. So `up` takes
the cluster for one "that has never served" (`cluster/start.rs`, `up`). Here it is run to bring back one dead node, whose port is
taken. CONTROL=1 lets the first `up` end.
"""
import socket
from rig import *


class Interrupted(Cluster):
    def up(self):
        up = subprocess.Popen([self.binary, "cluster", "up", "--dir", self.dir, "--port", str(self.port), *self.flags])
        if not os.environ.get("CONTROL"):
            assert until(lambda: os.path.exists(f"{self.dir}/cluster.json") and self.pid("c1"), 30, 0.001)
            up.send_signal(signal.SIGINT)
        say("the first `up` exited", up.wait(120))


def body(c):
    assert until(lambda: c.takes_writes() and c.is_green(), 60)
    assert c.command("restart").returncode == 0
    c.kill("c1")
    assert until(c.takes_writes, 10)
    with socket.create_server(("127.0.0.1", c.port + 2)):
        up = c.command("up")
    say("`up` exited", up.returncode, up.stderr.strip())
    stopped = [name for name in ("a1", "b1") if not c.pid(name)]
    return stopped and f"{stopped} were serving, and `up` has killed them. A count gets {c.ask('GET', '/canary/_count')}"


Interrupted(23400, "--memory", "1G").attack(body)
