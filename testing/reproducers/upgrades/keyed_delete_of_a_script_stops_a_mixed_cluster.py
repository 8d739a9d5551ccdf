#!/usr/bin/env python3
"""During an upgrade from b2e1ba4, one `DELETE /_scripts/x` with an `Idempotency-Key` stops all writes of the cluster.

The first node has the new build and leads the coordinator. The request gets its 404. Both members of the old build then fail with
"entry N is not a command of this version", again after every restart, and no write is acknowledged through any gateway.

Promised (95, docs/upgrading.md): a cluster is upgraded while it serves, and requests through the gateways that stay up do not fail.
Cause: `delete` in `api/manage/scripts.rs` has its refusal kept under the key, and `Gateway::refuse` in `gateway/admin.rs` proposes it as it is.
Its kind, `ErrorKind::ScriptMissing`, is new in version 8, and is not put through `Error::at`. So the log gets an entry that the old build cannot read.
Control: the same request without a key.

PREVIOUS is the program of the last release, b6cd905b.
"""
from mixed_builds import *


def writes(cluster):
    # The rig would object to the old build's 504 for a write without a key.
    key = {"Idempotency-Key": os.urandom(8).hex()}
    return cluster.ask("PUT", "/shop/_doc/1?timeout=2s", {"n": 1}, via="b1", headers=key)[0] in (200, 201)


def body():
    with cluster_of(previous(), 11200) as cluster:
        assert writes(cluster)
        restart(cluster, NEW, "a1")
        for _ in range(40):
            if (leader := until(lambda: cluster.status().get("leader"), 20)) == "a1":
                break
            restart(cluster, previous(), leader)
        assert leader == "a1", "the new node never came to lead"

        say("without a key:", cluster.ask("DELETE", "/_scripts/ranking")[0])
        time.sleep(2)
        assert until(lambda: writes(cluster) and cluster.is_green(), 15), "the control failed"

        say("with a key:", cluster.ask("DELETE", "/_scripts/ranking", headers={"Idempotency-Key": "cleanup"})[0])
        time.sleep(2)
        if not until(lambda: writes(cluster) and cluster.is_green(), 20):
            reasons = {node["name"]: node.get("reason", node["state"]) for node in cluster.status()["nodes"]}
            return f"for 20 s no write was acknowledged with all nodes serving: {reasons}"


judge(body)
