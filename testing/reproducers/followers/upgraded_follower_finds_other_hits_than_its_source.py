#!/usr/bin/env python3
"""A follower whose upgrade is finished gives other hits than its source of 0.10, at the same epoch. PREVIOUS is 1578a5ae.

Promised (API.md, row 347): each answer of a follower is exactly the source's at the epoch that it names, but for `knn`, `_doc` and `_shard_doc`.
docs/disaster-recovery.md says to upgrade the follower first, and its section on upgrades has no such exception.

Cause: the meaning of a query goes by the follower's own cluster version, here for `index_prefixes` in a search of all fields (dsl/src/query/leaves.rs).

Control: a follower of this build whose upgrade is not finished yet.
"""
from follow_common import *


def old_site():
    made = Site()
    new, made.binary = made.binary, os.path.abspath(os.environ["PREVIOUS"])
    made.up()
    return made, new


def body():
    (source, _), (follower, new) = old_site(), old_site()
    source.must("PUT", "/shop", {"mappings": {"properties": {"title": {"type": "text", "index_prefixes": {}}}}})
    source.register(continuous=True)
    source.saves(epoch := source.write("shop", 1, {"title": "oak table"}))
    follower.binary = new
    assert follower.command("restart").returncode == 0
    follower.register()
    follower.surely("follow", "--repository", "vault")
    both = lambda: [it.ids("shop", f"?q=tab&min_epoch={epoch}") for it in (source, follower)]
    assert both() == [[], []]
    follower.surely("nodes", "finish-upgrade")
    return until(lambda: both() != [[], []], 5) and f"for q=tab, the source and its follower find {both()}"


judge(body)
