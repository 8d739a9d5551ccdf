#!/usr/bin/env python3
"""A scroll of several indexes takes a sort by a field, if `_doc` is in the same object. Its hits are then out of order, have false sort values, or get a 500.

Promised: docs/api.md: such a scroll "must be sorted by `_doc` or match everything"; a 400 otherwise. No answer is wrong.
Cause: http/src/search/body.rs, `check_scroll_of_several`, asks only whether the one entry has `_doc`. `Answer::append` then shows the next index's hits by the first one's `Order`.
Control: the same keys as two entries get a 400.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)
    for index, kind, price in [("m-a", "long", 5), ("m-b", "double", 2.5), ("m-c", None, None)]:
        c.must("PUT", f"/{index}?timeout=30s", {"mappings": {"properties": {"p": {"type": kind}} if kind else {}}})
        c.must("POST", f"/{index}/_bulk?timeout=30s", [{"index": {}}, {"p": price}] * 2)
    scroll = lambda name, sort, **more: c.ask("POST", f"/{name}/_search?scroll=1m", {"size": 4, "sort": sort, **more})
    assert scroll("m-a,m-b", [{"p": "asc"}, {"_doc": "asc"}])[0] == 400, "the control failed"
    wrong = []
    status, answer = scroll("m-a,m-b", [{"p": "asc", "_doc": "asc"}])
    if status != 400 and (values := [hit["sort"][0] for hit in answer["hits"]["hits"]]) != [2.5, 2.5, 5, 5]:
        wrong.append(f"sorted by price, the values are {values}")
    if scroll("m-a,m-c", [{"_doc": "asc", "p": {"unmapped_type": "long"}}], track_scores=True)[0] == 500:
        wrong.append("with an index that lacks the field, it is a 500")
    return wrong


Cluster(25200, "--memory", "1G").attack(body)
