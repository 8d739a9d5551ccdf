#!/usr/bin/env python3
"""A `_reindex` whose script sets `ctx._index` maps a field of doubles as a `long`, so sums and ranges are wrong.

Promised: "A field that holds fractions in the source gets a type that holds them in the destination" (promise 58,
docs/api.md), and a reindex's script may change `_index` (promise 234, docs/scripts.md).

What happens: one index, which maps `price` as a `double`, is split into an index for each seller. If a seller's prices
in the first batch happen to be whole, the new index maps a `long`. A later 2.5 is then searched and summed as 2.

Cause: `Task::write_edited` (crates/jobs/src/by_query/mod.rs) replaces `Expect::Same { origin, .. }` with
`Expect::Nothing`. So `original_mapping` (crates/gateway/src/write/targets.rs) no longer finds the source's mapping.

The control has a script that leaves `ctx._index` alone.
"""
from writes_and_tasks import *

PRICES = [10] * 1500 + [2.5] * 4 + [10] * 1500


def total(cluster, script, index):
    cluster.must("POST", "/_reindex", {"source": {"index": "shop"}, "dest": {"index": "control"}, "script": script})
    search = {"size": 0, "aggs": {"total": {"sum": {"field": "price"}}}}
    kind = cluster.must("GET", f"/{index}/_mapping")[index]["mappings"]["properties"]["price"]["type"]
    return cluster.must("POST", f"/{index}/_search", search)["aggregations"]["total"]["value"], kind


def body(cluster):
    cluster.must("PUT", "/shop", {"mappings": {"properties": {"price": {"type": "double"}, "seller": {"type": "keyword"}}}})
    for part in (range(1500), range(1500, 1504), range(1504, 3004)):
        load(cluster, "shop", [(n, {"price": PRICES[n], "seller": "ann"}) for n in part])
    assert total(cluster, "ctx._source.copied = true", "control")[0] == sum(PRICES)
    value, kind = total(cluster, "ctx._index = 'of-' + ctx._source.seller", "of-ann")
    return value != sum(PRICES) and f"the copy maps [price] as a {kind}, and sums it to {value} in place of {sum(PRICES)}"


Cluster(12100, "--memory", "1G").attack(body)
