#!/usr/bin/env python3
"""Zone c falls silent just as b1 is restarted with SIGTERM. Every read and write stopped until that zone was back.

Promised (changing-a-cluster.md, Restarting): a planned restart fails no request.
Cause: b1 stopped before the seat of c1 had been vacated, and then had to hear from it.
"""
from rig import *


def body(c):
    assert c.takes_writes()
    pid = c.pid("b1")
    c.signal("c1", signal.SIGSTOP), os.kill(pid, signal.SIGTERM)
    assert until(lambda: "stopping" in c.log("b1"), 30, 0.05), "b1 did not stop"
    c.kill("b1"), c.start("b1")
    if not until(c.takes_writes, 30):
        return "two running nodes with sound disks serve nothing"


Cluster(13560).attack(body)
