#!/usr/bin/env python3
"""A source of 0.10 whose fence was lifted takes writes with its backup running, and is fenced out of the blue by its upgrade.

Promised (row 442, docs/disaster-recovery.md): "If the fence dates from cluster version 10, remove its file under `successors` yourself", and
a follower is upgraded before its source. Row 214, docs/upgrading.md: an upgrade node by node keeps serving.
Cause: a follower at version 11 now also writes `successors/CLUSTER.forced`, which no page names, and 0.10 never reads. Once `successors/CLUSTER` is gone,
all seems well, for however long. The first upgraded gateway that runs the backup finds the other file (`Claim::find`), even at version 10, and
fences the cluster for good, so that even going back to 0.10 does not help.
Control: both files are removed. PREVIOUS is release 0.10, 1578a5ae.
"""
from follow_common import *
from mixed_builds import NEW, previous, restart


def trial(name, pattern):
    source = Site()
    source.binary = previous()
    source.up()
    source.register(name, continuous=True)
    source.saves(source.write("shop", 1, {}), name)
    follower = follower_of(name)
    follower.surely("promote", "--force")
    assert until(lambda: source.replication()["status"] == "FENCED", 20)
    follower.remove()
    source.must("DELETE", f"/_snapshot/{name}")
    assert until(lambda: source.run("promote", "--force").returncode == 0, 20)
    [path.unlink() for path in Path(BUCKET).glob(f"{name}/successors/*") if re.fullmatch(pattern, path.name)]
    source.register(name, continuous=True)
    source.saves(source.write("shop", 2, {}), name)
    assert not until(lambda: not source.takes_writes(), 5)
    for node in source.nodes():
        restart(source, NEW, node)
    is_fenced = until(lambda: source.replication()["status"] == "FENCED", 20)
    say(source.replication(), source.ask("PUT", "/shop/_doc/3?timeout=3s", {})[0])
    source.remove()
    return is_fenced


def body():
    assert not trial("calm", ".*")
    return trial("vault", "[0-9a-f]+") and "the upgrade has fenced the source"


judge(body)
