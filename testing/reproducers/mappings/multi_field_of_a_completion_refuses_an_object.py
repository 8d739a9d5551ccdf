#!/usr/bin/env python3
"""A `completion` with a multi-field refuses `{"input": [...]}`. OpenSearch 3.9 gives the multi-field each input.

Cause: `member` (source/document.rs) has each multi-field read the same JSON again.
Control: a plain string is taken.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop", {"mappings": {"properties": {"typed": {"type": "completion", "fields": {"raw": {"type": "keyword"}}}}}})
    c.must("PUT", "/shop/_doc/1", {"typed": "pine chair"})
    status, answer = c.ask("PUT", "/shop/_doc/2", {"typed": {"input": ["oak table", "table"]}})
    if status != 201:
        return f"{status}: {answer['error']['reason']}"
    return c.must("POST", "/shop/_count", {"query": {"term": {"typed.raw": "table"}}})["count"] != 1 and "the multi-field lacks an input"


Cluster(13550, "--memory", "1G").attack(body)
