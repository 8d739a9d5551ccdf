#!/usr/bin/env python3
"""One file, imported into new indexes, gets `price` as a `float` or a `long` by chance, though its first document has 9.99. A `long` cuts every price off.

Promised: docs/api.md: "A field that the mapping lacks is added as OpenSearch would add it"; docs/operations.md: the mapping is guessed.
Cause: crates/epochal/src/import/loader.rs deals even the first documents out to 8 lanes by a random hash, and the first lane to arrive fixes the type.
Control: the same lines as one `_bulk`, which always gives a `float`.
"""
from rig import *

# JavaScript, Go and PHP write 10.0 as 10.
PRICES = [9.99 if id % 2 == 0 else 10 for id in range(1000)]


def body(c):
    assert until(c.takes_writes, 30)
    open(f"{c.dir}/a.ndjson", "w").write("".join(json.dumps({"_id": id, "price": price}) + "\n" for id, price in enumerate(PRICES)))

    def is_right(index):
        total = c.must("POST", f"/{index}/_search", {"size": 0, "aggs": {"a": {"sum": {"field": "price"}}}})["aggregations"]["a"]["value"]
        c.must("DELETE", f"/{index}")
        return abs(total - sum(PRICES)) < 1

    wrong = 0
    for turn in range(20):
        c.must("POST", f"/control{turn}/_bulk", [line for id, price in enumerate(PRICES) for line in ({"index": {"_id": id}}, {"price": price})])
        assert is_right(f"control{turn}"), "the control failed"
        assert c.cli("import", f"shop{turn}", f"{c.dir}/a.ndjson", "--dir", c.dir).returncode == 0
        wrong += not is_right(f"shop{turn}")
    if wrong:
        return f"{wrong} of 20 imports of one file cut its prices off, so that they add up to 9,500 and not 9,995"


Cluster(22180, "--memory", "1G").attack(body)
