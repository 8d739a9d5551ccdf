#!/usr/bin/env python3
"""Java's high-level client takes a failed search of an `_msearch` for a success: `isFailure()` is false, and the error is gone.

Promised: docs/api.md: "errors for the `User-Agent` `Apache-HttpAsyncClient` have no epoch in their bodies".
Cause: crates/api/src/search/mod.rs:147 puts `epoch` and `stale` after an item's `error`, and that client reads any key but `error` and `status` as the start of a result.
Control: the same error of a lone search. This script sends that client's header, and needs no Java.
"""
from rig import *

JAVA = {"User-Agent": "Apache-HttpAsyncClient/4.1.5 (Java/17.0.15)"}


def body(c):
    assert until(c.takes_writes, 30)
    assert set(c.ask("POST", "/missing/_search", {}, headers=JAVA)[1]) == {"error", "status"}, "the control failed"
    failed = c.must("POST", "/_msearch", [{"index": ["missing"]}, {}], headers=JAVA)["responses"][0]
    if set(failed) != {"error", "status"}:
        return f"the failed search has {list(failed)}"


Cluster(22520, "--memory", "1G").attack(body)
