#!/usr/bin/env python3
"""A gateway that was cut off while it was frozen says that it is ready for a moment after it thaws, however long ago it last reached the coordinator.

Promised (125): `/_epochal/ready` is 200 just when the gateway reaches a majority of the coordinator.

Cause: `is_connected` (crates/gateway/src/watermark/mod.rs) counted its own ticks since the last answer, and a frozen process has none.

Control: some seconds later it says that it is not ready.
"""
import signal
import time

from rig import Cluster, until


def body(c: Cluster) -> str | None:
    assert until(lambda: c.ask("GET", "/_epochal/ready")[0] == 200, 10)
    for name in "a1", "b1", "c1":
        c.signal(name, signal.SIGSTOP)
    time.sleep(7)
    c.signal("a1", signal.SIGCONT)
    status, _ = c.ask("GET", "/_epochal/ready")
    assert until(lambda: c.ask("GET", "/_epochal/ready")[0] == 503, 10), "the control failed"
    return "it said that it was ready, 7 s after the other two members had fallen silent" if status == 200 else None


Cluster(13000, "--memory", "1G").attack(body)
