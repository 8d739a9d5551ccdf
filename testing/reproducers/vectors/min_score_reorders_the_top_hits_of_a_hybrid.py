#!/usr/bin/env python3
"""A `min_score` of 0, which rules out nothing, changes the scores and the order of a `hybrid`'s `top_hits`.

Promised (docs/vectors.md): the aggregations' "`top_hits` go by the sum of the queries' own scores".
Cause: `Fuser::run` (api/search/hybrid.rs) aggregates `candidates`, whose `Versions` carry the fused scores. The manual may be what should change.
Control: without the `min_score` they go by the sum.
"""
from vectors_common import *


def body(c):
    open_shop(c)
    queries = [{"constant_score": {"filter": {"ids": {"values": ["5"]}}, "boost": 10}}, knn(k=3), knn(k=3)]
    search = {"query": {"hybrid": {"queries": queries, "pagination_depth": 100}}, "aggs": {"best": {"top_hits": {"size": 1}}}}
    best = lambda more: [(it["_id"], it["_score"]) for it in c.must("POST", "/shop/_search", search | more)["aggregations"]["best"]["hits"]["hits"]]
    assert best({}) == [("5", 10)], "the control failed"
    return (found := best({"min_score": 0})) != [("5", 10)] and f"the top hit is {found}, and not ('5', 10)"


Cluster(23000, "--memory", "1G").attack(body)
