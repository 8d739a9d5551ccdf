#!/usr/bin/env python3
"""With a `min_score`, a `hybrid`'s total counts the hits that reach it, and its aggregations count every match.

Promised (106): the hits, the total and the facets of an answer always agree. A refusal that names the cause will do.
Cause: the aggregations are of all that match any query, and only the fused hits have a score to hold to the limit.
Control: without `min_score`, the two agree.
"""
from rig import *


def body(c):
    def counts(**more):
        query = {"hybrid": {"queries": [{"match": {"title": "oak"}}, {"match": {"title": "table"}}]}}
        status, answer = c.ask("POST", "/shop/_search", {"query": query, "aggs": {"all": {"value_count": {"field": "n"}}}, **more})
        if status == 400 and "[min_score]" in answer["error"]["reason"]:
            return None, None
        return answer["hits"]["total"]["value"], answer["aggregations"]["all"]["value"]

    c.must("POST", "/shop/_bulk", [it for n in range(6) for it in ({"index": {}}, {"n": n, "title": "oak table" + " set" * n})])
    assert counts() == (6, 6), "the control failed"
    total, counted = counts(min_score=0.5)
    return total != counted and f"the total is {total}, and the aggregation counts {counted}"


Cluster(13620, "--memory", "1G").attack(body)
