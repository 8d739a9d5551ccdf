#!/usr/bin/env python3
"""A gateway that has started, and has yet to hear from the coordinator, answers a sniff with a 200 and no nodes.

OpenSearch's JavaScript client then empties its pool, and has nobody left to ask: it fails for good, long after the cluster is back.
Promised: CHANGELOG: "A client that sniffs is told of every gateway"; docs/switching.md: "Your application keeps its client".
Cause: crates/observe/src/nodes.rs, `describe`, lists the members of a roster that is still empty.
Control: the same sniff before the power cut and after it. A refusal leaves a client's pool as it was.
"""
from rig import *


def body(c):
    def sniff():
        status, answer = c.ask("GET", "/_nodes/_all/http")
        return status, status == 200 and [node["http"]["publish_address"] for node in answer["nodes"].values() if "http" in node]

    is_whole = lambda: len(sniff()[1] or []) == 3
    assert until(c.takes_writes, 30) and until(is_whole, 10), "the control failed"
    c.kill("a1", "b1", "c1")
    c.start("a1")
    assert until(lambda: sniff()[0], 30)
    status, pool = sniff()
    c.start("b1", "c1")
    assert until(is_whole, 30), "the control failed"
    if status == 200 and not pool:
        return "the first machine back after a power cut tells a client that the cluster has no gateways"


Cluster(23540, "--memory", "1G").attack(body)
