#!/usr/bin/env python3
"""The bounds of a `range` on a `scaled_float` are not rounded as its values are, so a rating of 4.26 is not found by `"lte": 4.26`, and is by `"gt": 4.26`.

Promised: API.md: matching follows OpenSearch 3; docs/compatibility.md lists no such difference.
Cause: `parse_range` (crates/source/src/value.rs) ignores `scaling_factor`, which `parse_term` beside it obeys.
Control: bounds that need no rounding, and a `term`. The hits are those that OpenSearch 3.9 gave, with its module mapper-extras.
"""
from rig import *

MAPPING = {"mappings": {"properties": {"rating": {"type": "scaled_float", "scaling_factor": 10}}}}
RATINGS = {"low": 3.44, "high": 4.26}
CONTROLS = [({"term": {"rating": 4.26}}, ["high"]), ({"range": {"rating": {"gte": 3.4, "lt": 4.3}}}, ["low"])]
CASES = [
    ({"range": {"rating": {"lte": 4.26}}}, ["high", "low"]),
    ({"range": {"rating": {"gt": 4.26}}}, []),
    ({"range": {"rating": {"gte": 3.44}}}, ["high", "low"]),
    ({"range": {"rating": {"lt": 3.44}}}, []),
]


def body(cluster):
    def found(query):
        return sorted(hit["_id"] for hit in cluster.must("POST", "/shop/_search", {"query": query})["hits"]["hits"])

    cluster.must("PUT", "/shop", MAPPING)
    for id, rating in RATINGS.items():
        cluster.must("PUT", f"/shop/_doc/{id}", {"rating": rating})
    assert all(found(query) == hits for query, hits in CONTROLS), "the control failed"
    return "; ".join(f"{query['range']} finds {found(query)} and not {hits}" for query, hits in CASES if found(query) != hits)


Cluster(23100, "--memory", "1G").attack(body)
