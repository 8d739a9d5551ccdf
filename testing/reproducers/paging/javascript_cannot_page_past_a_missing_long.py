#!/usr/bin/env python3
"""From JavaScript, `search_after` gets a 400 once a page ends in a hit that lacks the `long` that is sorted by. OpenSearch 3.9 pages on.

Promised: docs/switching.md: "Your application keeps its client and its requests"; docs/api.md: "A missing number is shown in `sort` as the end of its type's range".
Cause: JavaScript reads that end as a double, and sends 9223372036854776000, which crates/dsl/src/sort.rs refuses.
Control: the exact values.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)
    documents = [{"sku": id, **({"rank": id} if id % 2 else {})} for id in range(12)]
    c.must("POST", "/shop/_bulk?timeout=30s", [line for it in documents for line in ({"index": {}}, it)])

    def count(order, read):
        seen, search = 0, {"size": 2, "sort": [{"rank": order}, "sku"]}
        while seen < 100 and (answer := c.ask("POST", "/shop/_search", search))[0] == 200 and (hits := answer[1]["hits"]["hits"]):
            seen += len(hits)
            search["search_after"] = [read(value) for value in hits[-1]["sort"]]
        return seen if answer[0] == 200 else answer[1]["error"]["reason"]

    as_javascript = lambda value: {2**63 - 1: 9223372036854776000, -2**63: -9223372036854776000}.get(value, value)
    assert [count(order, int) for order in ("asc", "desc")] == [12, 12], "the control failed"
    if (counts := [count(order, as_javascript) for order in ("asc", "desc")]) != [12, 12]:
        return counts


Cluster(22440, "--memory", "1G").attack(body)
