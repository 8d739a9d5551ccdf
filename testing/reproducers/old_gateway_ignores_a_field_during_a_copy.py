#!/usr/bin/env python3
"""While `import --from` fills an index, a gateway of `de33e19` takes a client's unknown field, and no search ever finds it.

Promised (113): an unknown field is mapped, unless the index's owner has said otherwise.
Cause: that release does not know that a copy has suspended the index's rules. A newer gateway refuses the write.
PREVIOUS names that release's program. Without it all nodes are of this build, which is the control.
"""
from rig import *
from write_during_a_copy_is_never_found import body


def beside_an_old_gateway(c):
    if previous := os.environ.get("PREVIOUS"):
        subprocess.run([previous, "cluster", "restart", "a1", "--dir", c.dir], check=True, timeout=120)
    return body(c)


os.environ["EPOCHAL_MAX_VERSION"] = "6"
Cluster(25600, "--memory", "1G").attack(beside_an_old_gateway)
