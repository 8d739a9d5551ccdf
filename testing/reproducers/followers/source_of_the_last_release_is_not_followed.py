#!/usr/bin/env python3
"""A follower that is upgraded before its source stops following, or is promoted without the deletes that its snapshot lacks.

Promised (docs/disaster-recovery.md): a follower is upgraded first, and a planned promotion loses nothing unless it gives `forget_deletes`.

PREVIOUS is release 0.10, 1578a5ae. Its snapshots have no versions of deleted documents, and its fence names no successor.
"""
from follow_common import *
from mixed_builds import NEW, previous, restart


def old_site():
    made = Site()
    made.binary = previous()
    made.up()
    return made


def body():
    source, upgraded = old_site(), old_site()
    for name in ("west", "north"):
        source.register(name, continuous=True)
        source.saves(source.write("shop", name, {}), name)
    upgraded.register("west")
    upgraded.surely("follow", "--repository", "west")
    for node in upgraded.nodes():
        restart(upgraded, NEW, node)
        upgraded.reaches(source.write("shop", node, {}))
    new = follower_of("north")
    stop = lambda follower, order: follower.ask("POST", f"{REPLICATION}/_stop?timeout=30s", order)
    assert stop(upgraded, {})[0] == 409
    upgraded.surely("nodes", "finish-upgrade")
    for follower in upgraded, new:
        follower.reaches(source.write("shop", "last", {}))
        status, answer = stop(follower, {})
        if status != 409 or "forget_deletes" not in answer["error"]["reason"]:
            return f"a promotion without the deletes gets {status} {answer}"
    wanted = source.ids("shop")
    upgraded.surely("promote", "--forget-deletes")
    if upgraded.ids("shop") != wanted:
        return f"it has {upgraded.ids('shop')}, where its source had {wanted}"
    assert until(lambda: new.replication()["leader_is_fenced"], 30)
    status, answer = stop(new, {"forget_deletes": True})
    return status != 409 and f"a second successor gets {status} {answer}"


judge(body)
