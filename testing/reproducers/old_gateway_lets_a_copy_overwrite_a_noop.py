#!/usr/bin/env python3
"""`import --from --documents-only` overwrites a client's `noop` that went through a gateway of `de33e19`.

The promise is that of `copy_overwrites_a_noop_update.py`.
Cause: that release does not know that a copy is replacing the index's documents. A newer gateway turns `detect_noop` off.
PREVIOUS names that release's program. Without it all nodes are of this build, which is the control.
"""
from copy_overwrites_a_noop_update import *


def beside_an_old_gateway(c):
    if previous := os.environ.get("PREVIOUS"):
        subprocess.run([previous, "cluster", "restart", "a1", "--dir", c.dir], check=True, timeout=120)
    return body(c)


os.environ["EPOCHAL_MAX_VERSION"] = "6"
Cluster(24100, "--memory", "1G").attack(beside_an_old_gateway)
