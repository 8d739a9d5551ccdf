#!/usr/bin/env python3
"""A revoked key opens points in time, each for a day, by requests that were waiting for a later `min_epoch`.

Promise 177 (docs/security.md: a revoked key gets a 401 even "for a read that was still waiting").
Cause: `Server::answer` in crates/http/src/server.rs looks at the key again only once a read has its answer. A scroll has opened its pin by then, and
opening a point in time does not count as a read, so that gets a 200.
Control: the same requests with a key that is not revoked.
"""
from bystanders import *
from concurrent.futures import ThreadPoolExecutor


def attempt(cluster, revokes):
    pins = lambda: cluster.status()["progress"]["pins"]
    cluster.add_key("partner", {})
    before, epoch = pins(), cluster.must("PUT", "/shop/_doc/1", {})["_epoch"] + 200
    paths = [f"/shop/_search{path}=24h&timeout=60s&min_epoch={epoch}" for path in ("/point_in_time?keep_alive", "?scroll")]
    with ThreadPoolExecutor() as pool:
        answers = pool.map(lambda path: cluster.ask("POST", path, key="partner")[0], paths)
        time.sleep(1)
        if revokes:
            cluster.must("DELETE", "/_epochal/keys/partner")
        assert until(lambda: cluster.must("PUT", "/shop/_doc/1", {})["_epoch"] > epoch, 50, 0)
        statuses = list(answers)
    until(lambda: pins() - before == (0 if revokes else 2), 5)
    return statuses, pins() - before


def attack(cluster):
    assert attempt(cluster, False) == ([200, 200], 2), "the control failed"
    statuses, opened = attempt(cluster, True)
    return (statuses != [401, 401] or opened) and f"a revoked key got {statuses}, and left {opened} pins open"


Guarded(12730, keys=True).attack(attack)
