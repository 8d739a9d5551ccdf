#!/usr/bin/env python3
"""A document's `_doc_count` is taken without a warning, and its buckets count it once. OpenSearch counts it so many times.

Summaries, such as those of rollups and transforms, have that field.
Promises 43 and 105: what is not supported gets a 400, and nothing that could change an answer is ignored in silence.
Cause: it is not among the metadata fields that a document is refused for, so it is mapped as an ordinary `long`.
Control: the same documents with the field under another name count once each, as in OpenSearch.
"""
from rig import *


def body(c):
    def facet(index, field):
        for category, count in (("tables", 45), ("chairs", 2), ("chairs", 3)):
            status, answer = c.ask("POST", f"/{index}/_doc?timeout=30s", {"category": category, field: count})
            if status == 400 and field in answer["error"]["reason"]:
                return "refused"
            assert status == 201, answer
        answer = c.must("POST", f"/{index}/_search", {"aggs": {"it": {"terms": {"field": "category.keyword"}}}})
        return {bucket["key"]: bucket["doc_count"] for bucket in answer["aggregations"]["it"]["buckets"]}

    assert facet("plain", "sold") == {"tables": 1, "chairs": 2}, "the control failed"
    trial = facet("summaries", "_doc_count")
    return trial not in ("refused", {"tables": 45, "chairs": 5}) and f"45 tables and 5 chairs are counted as {trial}"


Cluster(12420, "--memory", "1G").attack(body)
