#!/usr/bin/env python3
"""A gateway that has been removed, and not yet stopped, answers a sniff with a 200 in which no node has an address.

OpenSearch's JavaScript client then empties its pool, and fails for good, though the cluster is green.
Promised: CHANGELOG: "A client that sniffs is told of every gateway, so it outlives the one that answered."
Cause: crates/observe/src/nodes.rs, `describe`, looks its own address up among the roster's members, and so takes the client for a proxy's.
Control: the same sniff before the removal. A refusal leaves a client's pool as it was.
"""
from rig import *


def body(c):
    def sniff():
        status, answer = c.ask("GET", "/_nodes/_all/http", via="a2")
        return status, status == 200 and [node["http"]["publish_address"] for node in answer["nodes"].values() if "http" in node]

    assert until(lambda: len(sniff()[1] or []) == 4, 10), "the control failed"
    assert c.cli("nodes", "remove", "a2", "--url", c.nodes()["a1"]["url"]).returncode == 0
    if until(lambda: sniff() == (200, []), 5):
        return f"the cluster is {c.states()}, and a client is told of no gateway"


Cluster(23680, "--nodes", "4", "--memory", "1G").attack(body)
