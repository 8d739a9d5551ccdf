#!/usr/bin/env python3
"""A cluster of version 6 with one dead node is started with this build, and the operator does what the log says. Then neither build serves.

The nodes log "not every node supports cluster version 7: upgrade or remove c2". `epochal nodes remove c2` is accepted, and never ends, since no
replica runs while the cluster is being raised. The operator goes back to the old program, in order to remove the node first. The cluster is
still at version 6, but all three members now fail with "entry N is not a command of this version", and nothing can be read.

Promised (96, 97 and 295, docs/upgrading.md): the old build loses the directories only once all nodes have started and have raised the cluster.
Cause: `Client::order` in `coordinator/client.rs` always sends `Change::OrderFor`, which came with version 7, and the gateway takes any order at version 6.
`Node::raise` in `node/raise.rs` waits for the leaving node, whose replicas cannot move.
Control: the same steps without the order. The old build then serves again.

A fix may refuse the order, let the cluster be raised without the leaving node, or keep the log readable for the old build.
VERSION_6 is the program of de33e19.
"""
from mixed_builds import *

os.environ["PREVIOUS"] = os.environ.get("VERSION_6", "")

LIVING = ["a1", "b1", "c1", "a2", "b2"]


def serves(cluster):
    status, answer = cluster.ask("GET", "/shop/_count?timeout=1s")
    return status == 200 and answer["count"] == 1


def some_build_serves(removes):
    with cluster_of(previous(), 11200, "--nodes", "6") as cluster:
        cluster.must("PUT", "/shop/_doc/1", {"title": "oak"})
        assert cluster.status()["cluster_version"] == 6, "VERSION_6 must be of version 6"
        cluster.kill(*cluster.nodes())
        cluster.binary = NEW
        cluster.start(*LIVING)
        assert until(lambda: cluster.status().get("leader"), 20), "the new build elected no leader"
        time.sleep(3)
        say(*[line[28:] for line in cluster.log("a1").splitlines() if "serves nothing" in line][-1:])
        if removes:
            try:
                say("the removal ended:", cluster.cli("nodes", "remove", "c2", "--dir", cluster.dir, timeout=20).stderr[-200:])
            except subprocess.TimeoutExpired:
                say("the removal has not ended after 20 s")
            if until(lambda: serves(cluster), 3):
                return True
        cluster.kill(*LIVING)
        cluster.binary = previous()
        cluster.start(*LIVING)
        is_back = until(lambda: serves(cluster), 20)
        say("the old build serves:", is_back, *[line[28:] for line in cluster.log("a1").splitlines() if "ERROR" in line][-1:])
        return is_back


def body():
    assert some_build_serves(removes=False), "the control failed"
    if not some_build_serves(removes=True):
        return "after `nodes remove` of the dead node, the new build still serves nothing, and the old one cannot read its log"


judge(body)
