#!/usr/bin/env python3
"""A `date_histogram` by day over daily indexes gets a 400, even if no day is missing between them.

Promises 40 and 105 (docs/api.md, Searches): a search of several indexes has exact histograms.
Cause: `Asked::histogram` in crates/dsl/src/merged.rs refuses indexes whose buckets do not overlap, also if they adjoin.
Control: the same documents in one index, and the same indexes with a `min_doc_count` of 1.
"""
from rig import *


def body(c):
    for day in ("2024-03-01", "2024-03-02"):
        for index in (f"orders-{day}", "together"):
            c.must("POST", f"/{index}/_doc?timeout=30s", {"at": f"{day}T12:00:00Z"})

    def days(indexes, **options):
        histogram = {"date_histogram": {"field": "at", "calendar_interval": "day", **options}}
        status, answer = c.ask("POST", f"/{indexes}/_search", {"size": 0, "aggs": {"days": histogram}})
        return [it["doc_count"] for it in answer["aggregations"]["days"]["buckets"]] if status == 200 else (status, answer["error"]["reason"])

    assert days("together") == days("orders-*", min_doc_count=1) == [1, 1], "the control failed"
    trial = days("orders-*")
    return trial != [1, 1] and f"two adjoining days gave {trial}"


Cluster(12410, "--memory", "1G").attack(body)
