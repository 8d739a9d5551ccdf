#!/usr/bin/env python3
"""A document that gets a 400 as too costly to index still chooses the types of its new fields.

Promised (docs/api.md): a field gets its type from the first document that is stored with it, so an item that fails maps nothing.
Cause: a rehearsal (crates/gateway/src/write/rehearsal.rs) does not analyze texts, so only the partition finds that fault.
Control: a document that is refused for a date that is none.
"""
from rig import *


def total(c, index, refused):
    c.must("PUT", f"/{index}", {"mappings": {"properties": {"text": {"type": "text"}, "day": {"type": "date"}}}})
    status, answer = c.ask("PUT", f"/{index}/_doc/1?timeout=30s", {"weight": 2, **refused})
    assert status == 400, (status, answer)
    c.must("PUT", f"/{index}/_doc/2?timeout=30s", {"weight": 2.5})
    return c.must("POST", f"/{index}/_search", {"aggs": {"sum": {"sum": {"field": "weight"}}}})["aggregations"]["sum"]["value"]


def body(c):
    assert until(c.takes_writes, 30)
    assert total(c, "control", {"day": "never"}) == 2.5, "the control failed"
    found = total(c, "shop", {"text": " ".join(f"w{n}" for n in range(900_000))})
    return found != 2.5 and f"the only weight that is stored is 2.5, and the sum is {found}"


Cluster(26030, "--memory", "2G").attack(body)
