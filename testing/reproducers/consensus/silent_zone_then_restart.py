#!/usr/bin/env python3
"""Five seconds after zone c has fallen silent, one restart of b1 stopped every read and write until that zone was back."""
from rig import *


def body(c):
    assert c.takes_writes()
    c.signal("c1", signal.SIGSTOP)
    time.sleep(5)
    c.kill("b1"), c.start("b1")
    if not until(c.takes_writes, 30):
        return "two running nodes with sound disks serve nothing"


Cluster(13560).attack(body)
