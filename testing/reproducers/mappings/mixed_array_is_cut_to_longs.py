#!/usr/bin/env python3
"""A first document with the prices 10 and 9.99 in one array is taken, and maps a `long`, so 9.99 is searched as 9. OpenSearch 3.9 refuses it.

Promised: docs/api.md: "A field that the mapping lacks is added as OpenSearch would add it".
Cause: crates/source/src/dynamic.rs, `Growth::value`, maps the first element and coerces the others.
Control: the same prices in the other order. A 400 passes too.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)

    def is_lost(index, prices):
        if c.ask("PUT", f"/{index}/_doc/1", {"variants": [{"price": price} for price in prices]})[0] == 400:
            return False
        return c.must("POST", f"/{index}/_count", {"query": {"range": {"variants.price": {"gt": 9.5, "lt": 10}}}})["count"] == 0

    assert not is_lost("control", [9.99, 10]), "the control failed"
    if is_lost("shop", [10, 9.99]):
        return "the document was taken, and its 9.99 is not between 9.5 and 10"


Cluster(22240, "--memory", "1G").attack(body)
