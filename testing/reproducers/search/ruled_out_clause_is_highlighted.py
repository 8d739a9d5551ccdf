#!/usr/bin/env python3
"""A word is highlighted for a clause that an empty range rules out. OpenSearch 3.9 drops the clause before it highlights.

Promised: API.md: "Where this page is silent, do what OpenSearch does". The hits and their scores agree.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop/_doc/1", {"title": "table", "notes": "made of oak", "listed": "2025-01-01"})
    empty = {"range": {"listed": {"gt": "2029-01-01", "lte": "2025-01-01"}}}
    ruled_out = {"bool": {"filter": empty, "should": {"match": {"notes": "oak"}}}}
    query = {"bool": {"should": [{"match": {"title": "table"}}, ruled_out]}}
    [hit] = c.must("POST", "/shop/_search", {"query": query, "highlight": {"fields": {"title": {}, "notes": {}}}})["hits"]["hits"]
    assert "title" in hit["highlight"], "the control failed"
    return "notes" in hit["highlight"] and f"the notes have the highlight {hit['highlight']['notes']}"


Cluster(23100, "--memory", "1G").attack(body)
