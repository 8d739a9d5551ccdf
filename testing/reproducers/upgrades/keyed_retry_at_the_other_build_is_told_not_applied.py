#!/usr/bin/env python3
"""During an upgrade, a keyed request that only one build takes is applied, and its retry at a gateway of the other gets a 400.
PREVIOUS is the program of b6cd905b.

Promised (16, 20): each retry gets the first result, and a 400 means that the write was not applied.
Cause: the new build takes `DELETE /a-*`, and refuses `If-None-Match`, before the upgrade is finished.
Control: the retry of a deletion by a plain name.
"""
from mixed_builds import *


def statuses(c, vias, *request, **headers):
    return [c.ask(*request, via=via, headers={"Idempotency-Key": request[1], **headers})[0] for via in vias]


def body():
    with cluster_of(previous(), 24000, "--memory", "1G") as c:
        assert until(c.takes_writes, 30)
        for index in ("plain", "test-1", "test-2"):
            c.must("PUT", f"/{index}")
        restart(c, NEW, "a1")
        assert statuses(c, ["a1", "b1"], "DELETE", "/plain") == [200, 200]
        found = {"a deletion by a pattern": statuses(c, ["a1", "b1"], "DELETE", "/test-*"),
                 "a write with If-None-Match": statuses(c, ["b1", "a1"], "PUT", "/shop/_doc/1", {"n": 1}, **{"If-None-Match": "*"})}
        return "; ".join(f"{what} got {first}, and its retry {retry}" for what, (first, retry) in found.items() if first != retry)


judge(body)
