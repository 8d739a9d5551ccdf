#!/usr/bin/env python3
"""During an upgrade from b2e1ba4, a keyed `DELETE /_scripts/x` waits out its timeout and gets a 503, if a member of the old build leads.

The cluster is green, yet the reason is that "the coordinator has no leader". The old members log "a request is unreadable" for as long.

Promised (95, 150): no request fails for an upgrade, and a 503 means that something was out of reach.
Cause: `Gateway::refuse` still sends `ErrorKind::ScriptMissing`. Only a leader of the new build fits it to the version, in `server/version_gate.rs`.
Control: the same request without a key, which gets its 404.

PREVIOUS is the program of the last release, b6cd905b.
"""
from mixed_builds import *


def body():
    with cluster_of(previous(), 11200) as cluster:
        for _ in range(40):
            restart(cluster, NEW, "a1")
            if until(lambda: cluster.status().get("leader"), 20) != "a1":
                break
        assert cluster.ask("DELETE", "/_scripts/ranking")[0] == 404, "the control failed"
        status, answer = cluster.ask("DELETE", "/_scripts/ranking", headers={"Idempotency-Key": "cleanup"})
        if status >= 500:
            return f"{status}: {answer['error']['reason']}"


judge(body)
