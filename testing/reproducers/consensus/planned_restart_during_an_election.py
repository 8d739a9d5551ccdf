#!/usr/bin/env python3
"""The leader's zone falls silent, and a member is restarted with SIGTERM before another leads. Every read and write stopped until that zone was back.

Promised (commands.md, Signals): a member that drains can come back even if a zone has just fallen silent.
Cause: it waited for the silent member's seat to be vacated only while it knew a leader.
"""
import os
import signal

from rig import Cluster, until


def body(c: Cluster) -> str | None:
    assert c.takes_writes()
    leader = c.status()["leader"]
    restarted, other = sorted(set(c.nodes()) - {leader})
    pid, logged = c.pid(restarted), len(c.log(restarted))
    # With both peers frozen, the election cannot end before the signal has come.
    c.signal(other, signal.SIGSTOP)
    c.signal(leader, signal.SIGSTOP)
    assert until(lambda: "Following(None)" in c.log(restarted)[logged:], 10, 0.005), "no election began"
    os.kill(pid, signal.SIGTERM)
    c.signal(other, signal.SIGCONT)
    assert until(lambda: "stopping" in c.log(restarted), 30, 0.05), f"{restarted} did not stop"
    c.kill(restarted)
    c.start(restarted)
    if not until(lambda: c.takes_writes(other), 30):
        return "two running nodes with sound disks serve nothing"
    return None


Cluster(13570).attack(body)
