#!/usr/bin/env python3
"""A staging copy that is started before its original goes on with the original's log, and a follower replays its writes.

Promised (docs/disaster-recovery.md): "Each answer is exactly what the source had at one of the source's epochs".

A cluster that has merely moved looks like a copy. So the original then moves: once its repository is registered again, it is followed.
"""
from follow_common import *


def body():
    source = site()
    source.register(continuous=True)
    source.saves(source.write("shop", "old", {}))
    follower = follower_of()
    copy = copy_of(source)
    assert copy.command("up").returncode == 0
    copy.saves(copy.write("shop", "made-up-for-a-test", {}))
    time.sleep(10)
    if (found := follower.ids("shop", "?min_epoch=0")) != ["old"]:
        return f"the follower has {found}"
    assert source.command("up").returncode == 0
    follower.reaches(source.write("shop", "sold", {}))
    if (found := follower.ids("shop", "?min_epoch=0")) != ["old", "sold"]:
        return f"beside its source and the copy, the follower has {found}"

    copy.remove()
    moved = copy_of(source)
    assert moved.command("up").returncode == 0
    moved.saves(epoch := moved.write("shop", "sold-after-the-move", {}))
    assert until(lambda: "register the repository" in (follower.replication()["reason"] or ""), 60), follower.replication()
    moved.register(continuous=True)
    follower.reaches(epoch)
    found = follower.ids("shop", "?min_epoch=0")
    return found != ["old", "sold", "sold-after-the-move"] and f"after its source has moved, the follower has {found}"


judge(body)
