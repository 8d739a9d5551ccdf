#!/usr/bin/env python3
"""`_reindex` still cuts fractions off, or rounds whole numbers (M11 by two more routes).

1. The script names an index that does not exist yet, and whose template has a `copy_to` into an unmapped field. That becomes a `long`, so 9.5 counts as 9.
2. Of two sources, the older has the field as a `float`, and the other as a `long` (what dynamic mapping gives to 9.5 and to 20000001). The copy gets a `float`, so 20000001 becomes 20000000.
   With the same sources made in the other order it gets a `double`. A `double` in the second source is rounded likewise (1234567.89 to 1234567.875).

Promised: docs/api.md, "A field that holds fractions in the source gets a type that holds them in the destination"; CHANGELOG.md, "`_reindex` keeps fractions". (OpenSearch promises none of this.)

Cause: in crates/jobs/src/fractions.rs, `NewNumbers::of` takes an empty mapping for an index that is yet to be made, and not its template's. `are_in_doubt` and `Seen::tell` go by the first source alone.

Controls: the same template for `dest.index` itself; the sources in the other order.
"""
from rig import *


def body(cluster):
    def load(index, field, *values):
        cluster.must("POST", f"/{index}/_bulk", [line for n, value in enumerate(values) for line in ({"index": {"_id": f"{index}{n}"}}, {field: value})])

    def highest(source, dest, read, **more):
        cluster.must("POST", "/_reindex", {"source": {"index": source}, "dest": {"index": dest}, **more})
        return cluster.must("POST", f"/{read}/_search", {"aggs": {"p": {"max": {"field": "price"}}}})["aggregations"]["p"]["value"]

    mapping = lambda **more: {"mappings": {"properties": {"net": {"type": "double", **more}}}}
    cluster.must("PUT", "/_index_template/shops", {"index_patterns": ["shop-*"], "template": mapping(copy_to="price")})
    cluster.must("PUT", "/old", mapping())
    load("old", "net", *[9] * 20, 9.5, *[9] * 20)
    for index, price in [("c1", 20000001), ("c2", 9.5), ("m1", 9.5), ("m2", 20000001)]:
        load(index, "price", price)
    assert (highest("old", "shop-control", "shop-control"), highest("c1,c2", "control", "control")) == (9.5, 20000001)
    found = highest("old", "shop-any", "shop-de", script="ctx._index = 'shop-de'"), highest("m1,m2", "both", "both")
    if found != (9.5, 20000001):
        return f"9.5 and 20000001 count as {found}"


Cluster(13600, "--memory", "1G").attack(body)
