#!/usr/bin/env python3
"""A source of 0.10 has two followers, with a repository each. One is promoted, and takes writes. The other is later upgraded, and its
upgrade is finished. A planned promotion of it then succeeds as `lossless`, so both take writes, and it lacks those of the first.

Promised (docs/disaster-recovery.md): "If another follower has claimed the source's place, through any repository, it is a 409 unless forced".
The promotions are not at the same time, as the section on upgrades asks.
Cause: the cursor of 0.10 has `has_last`, and no `has_rival`, which is read as false (follow/mod.rs). `is_for_a_rival` (follow/promotion.rs)
then keeps that for good, by `None if progress.has_last => progress.has_rival`, though `has_claimed` is false.
Control: with EARLY=1, the second follower is upgraded before the first is promoted.

PREVIOUS is release 0.10, 1578a5ae.
"""
from follow_common import *
from mixed_builds import NEW, previous, restart


def old_site():
    made = Site()
    made.binary = previous()
    made.up()
    return made


def upgrade(cluster):
    for node in cluster.nodes():
        restart(cluster, NEW, node)
    cluster.surely("nodes", "finish-upgrade")


def body():
    source, first, second = old_site(), old_site(), old_site()
    for name, follower in ("west", first), ("north", second):
        source.register(name, continuous=True)
        source.saves(source.write("shop", name, {}), name)
        follower.register(name)
        follower.surely("follow", "--repository", name)
    last, is_early = source.write("shop", "last", {}), os.environ.get("EARLY")
    first.reaches(last), second.reaches(last)
    if is_early:
        upgrade(second)
    first.surely("promote", "--forget-deletes")
    first.write("shop", "at-the-successor", {})
    assert until(lambda: second.replication()["leader_is_fenced"], 30)
    if not is_early:
        upgrade(second)
    time.sleep(8)
    status, answer = second.ask("POST", f"{REPLICATION}/_stop?timeout=30s", {"forget_deletes": True})
    assert status in (200, 409), answer
    return status == 200 and first.takes_writes() and second.takes_writes() and f"the second promotion gets {answer}, and both take writes"


judge(body)
