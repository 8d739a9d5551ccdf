#!/usr/bin/env python3
"""`_explain` refuses a `routing`, which a program that was written for OpenSearch gives for a document that has one.

Promised (docs/api.md): options that only steer OpenSearch's execution, such as `routing`, "are accepted and change nothing".
Cause: `document` in crates/api/src/search/explain.rs does not take that parameter.
Control (CONTROL=1): `_count`, with the same routing and body.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop/_doc/1?routing=anna", {"n": 1})
    endpoint = "_count" if os.environ.get("CONTROL") else "_explain/1"
    status, answer = c.ask("POST", f"/shop/{endpoint}?routing=anna", {"query": {"match_all": {}}})
    return status != 200 and f"a {status}: {answer}"


Cluster(12800, "--memory", "1G").attack(body)
