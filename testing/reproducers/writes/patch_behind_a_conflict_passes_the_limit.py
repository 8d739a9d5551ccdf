#!/usr/bin/env python3
"""A patch whose document's fields cannot be mapped is taken, and maps none, if an earlier item of its bulk names that document and fails. No restore is needed.

Promised: docs/api.md: "A partial update adds the fields of the whole merged document, and fails if they cannot be added".
Cause: `survey_patched` (crates/gateway/src/write/patched.rs) drops the refusal if `may_meet_another`, and the partition ignores the fields.
Control: the same patch alone is refused.
"""
from rig import *

PATCH = [{"update": {"_id": "1"}}, {"doc": {"price": 2}}]
CONFLICT = [{"index": {"_id": "1", "if_seq_no": 10**9, "if_primary_term": 1}}, {}]


def body(c):
    def bulk(lines):
        return [next(iter(item.values()))["status"] for item in c.ask("POST", "/shop/_bulk", lines)[1]["items"]]

    c.must("PUT", "/shop", {"mappings": {"dynamic": False, "properties": {"price": {"type": "long"}}}})
    c.must("PUT", "/shop/_doc/1", {"price": 1, "colour": "red", **{f"k{n}": n for n in range(1100)}})
    c.must("PUT", "/shop/_mapping", {"dynamic": True})
    assert bulk(PATCH) == [400], "the control failed"
    is_missed = bulk(CONFLICT + PATCH) == [409, 200] and c.must("GET", "/shop/_count?q=colour:red")["count"] == 0
    return is_missed and "alone the patch got a 400; behind a 409 it got a 200, and its document is not found by its colour"


Cluster(26300, "--memory", "1G").attack(body)
