#!/usr/bin/env python3
"""A `knn` that is the filter of an aggregation inside a `nested` one counts no object, and says nothing.

Promised (43; API.md): what is not supported gets a 400, and nothing that could change an answer is silently ignored.

Control: the same `knn` finds the listing as the query of a `nested`.
"""
from rig import Cluster


def body(cluster):
    pictures = {"type": "nested", "properties": {"look": {"type": "knn_vector", "dimension": 2}}}
    cluster.must("PUT", "/shop", {"mappings": {"properties": {"pictures": pictures}}})
    cluster.must("PUT", "/shop/_doc/1", {"pictures": [{"look": [9, 9]}, {"look": [1, 1]}]})
    nearest = {"knn": {"pictures.look": {"vector": [0, 1], "k": 1}}}
    assert cluster.must("POST", "/shop/_count", {"query": {"nested": {"path": "pictures", "query": nearest}}})["count"] == 1
    status, answer = cluster.ask("POST", "/shop/_search", {"aggs": {"all": {"nested": {"path": "pictures"}, "aggs": {"near": {"filter": nearest}}}}})
    return status != 400 and answer["aggregations"]["all"]["near"]["doc_count"] != 1 and f"it counts {answer['aggregations']}"


Cluster(12600, "--memory", "1G").attack(body)
