#!/usr/bin/env python3
"""A follower and a copy of its disks are both promoted without `force`, and each is told that no write is lost.

Promised (docs/disaster-recovery.md): "If another follower has claimed the source's place ... it is a 409 unless forced".

Cause: a claim named only the follower's cluster, whose number a copy has too.
"""
from follow_common import *


def body():
    source = site()
    source.register(continuous=True)
    source.saves(source.write("shop", "1", {}))
    follower = follower_of()
    copy = copy_of(follower)
    for cluster in follower, copy:
        assert cluster.command("up").returncode == 0
    follower.surely("promote")
    status, answer = copy.ask("POST", f"{REPLICATION}/_stop?timeout=30s", {})
    return status != 409 and f"the copy gets {status} {answer}"


judge(body)
