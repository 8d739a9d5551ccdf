#!/usr/bin/env python3
"""A point that `ignore_malformed` drops is still found by its multi-field. In OpenSearch 3.9 it is not.

Cause: `member` (source/document.rs) has each multi-field read the same JSON again, whatever its parent made of that.
Control: the point itself does not exist.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop", {"mappings": {"properties": {"place": {"type": "geo_point", "ignore_malformed": True, "fields": {"words": {"type": "text"}}}}}})
    c.must("PUT", "/shop/_doc/1", {"place": "nowhere"})
    count = lambda query: c.must("POST", "/shop/_count", {"query": query})["count"]
    assert count({"exists": {"field": "place"}}) == 0, "the control failed"
    return count({"match": {"place.words": "nowhere"}}) != 0 and "the multi-field has the malformed value"


Cluster(13560, "--memory", "1G").attack(body)
