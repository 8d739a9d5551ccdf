#!/usr/bin/env python3
"""A client that sniffs replaces its three gateways by the one that answered, so it fails for as long as that one node is down.

Promised: docs/switching.md: "Your application keeps its client and its requests"; compatibility.md lists sniffing as tested.
Cause: crates/observe/src/nodes.rs:59 gives an `http` address only for the gateway that answers.
Control: the same client without sniffing. This script does what the official clients do: the pool becomes the published addresses.
A refusal of `_nodes/_all/http`, or no address at all, leaves the pool as it was.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)
    given = [node["url"].split("//")[1] for node in c.nodes().values()]
    status, answer = c.ask("GET", "/_nodes/_all/http")
    nodes = answer["nodes"].values() if status == 200 else []
    sniffed = [node["http"]["publish_address"] for node in nodes if "http" in node] or given
    c.kill("a1")

    def serves(address):
        link = http.client.HTTPConnection(address, timeout=10)
        try:
            link.request("GET", "/canary/_count")
            return link.getresponse().status == 200
        except OSError:
            return False

    assert until(lambda: any(map(serves, given)), 20), "the control failed"
    if not until(lambda: any(map(serves, sniffed)), 5):
        return f"the cluster serves, but of {given} the client has kept only {sniffed}"


Cluster(22420, "--nodes", "3", "--memory", "1G").attack(body)
