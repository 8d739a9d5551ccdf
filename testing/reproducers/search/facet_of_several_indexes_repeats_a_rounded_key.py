#!/usr/bin/env python3
"""A facet of several indexes gives two buckets one key, and rounds keys that bb576157 gave exactly (from the fix of Q9).

Two 64-bit ids come back as two buckets that both have the key 4.611686018427388e18. bb576157 gives both exactly. OpenSearch 3.9 rounds too, but merges them into one bucket of 2. This script takes either.
It was found by replaying "Long test" of search.aggregation/20_terms.yml to both builds.

Promised (36, 40, 105, 214): facets of several indexes are exact.

Cause: by journal/bugs/v8-q9-q10-facets-of-several-indexes.md, the sum (crates/dsl/src/merged.rs) compares keys exactly, and then prints them in the widest type.

Control: beside an index that does not map the field.
"""
from rig import *


def body(cluster):
    ids = [4611686018427387901, 4611686018427387902]
    cluster.must("POST", "/shop/_bulk", [line for seller in ids for line in ({"index": {}}, {"seller": seller})])
    cluster.must("PUT", "/control")
    cluster.must("PUT", "/empty", {"mappings": {"properties": {"seller": {"type": "double"}}}})

    def keys(other):
        answer = cluster.must("POST", f"/shop,{other}/_search", {"size": 0, "aggs": {"s": {"terms": {"field": "seller"}}}})
        return [bucket["key"] for bucket in answer["aggregations"]["s"]["buckets"]]

    assert keys("control") == ids
    if len(set(found := keys("empty"))) < len(found):
        return f"the buckets have the keys {found}"


Cluster(13600, "--memory", "1G").attack(body)
