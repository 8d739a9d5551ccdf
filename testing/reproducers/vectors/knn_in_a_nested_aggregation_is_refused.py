#!/usr/bin/env python3
"""A `knn` in the filter of a nested aggregation gets a 400, where OpenSearch counts the nearest objects.

Cause: groups decide such a filter for each object from its record, which has no vector, and no query names one object of one version.
Control: a filter on a keyword of the same objects is counted.
"""
from vectors_common import *


def body(c):
    open_shop(c)

    def count(filter):
        aggs = {"pictures": {"nested": {"path": "pictures"}, "aggs": {"some": {"filter": filter}}}}
        status, answer = c.ask("POST", "/shop/_search", {"size": 0, "aggs": aggs})
        return answer["aggregations"]["pictures"]["some"]["doc_count"] if status == 200 else answer["error"]["reason"]

    assert count({"term": {"pictures.side": "front"}}) == 6, "the control failed"
    return (near := count(knn("pictures.look"))) != 2 and f"the two nearest pictures come to: {near}"


Cluster(13540, "--memory", "1G").attack(body)
