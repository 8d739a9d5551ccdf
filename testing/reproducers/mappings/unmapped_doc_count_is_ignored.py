#!/usr/bin/env python3
"""In an index with `"dynamic": false`, a document's `_doc_count` is taken without a word, and its bucket counts it once.

Promises 43 and 105: OpenSearch counts it so many times, and what is not supported gets a 400.
Cause: only `Discovery` in crates/source/src/dynamic.rs refuses it, as it is about to be mapped.
Control: an index with `"dynamic": true` refuses the document.
"""
from rig import *


def body(c):
    def count(index, dynamic):
        c.must("PUT", f"/{index}?timeout=30s", {"mappings": {"dynamic": dynamic}})
        if c.ask("PUT", f"/{index}/_doc/1", {"_doc_count": 5})[0] == 400:
            return "refused"
        return c.must("POST", f"/{index}/_search", {"aggs": {"all": {"filter": {"match_all": {}}}}})["aggregations"]["all"]["doc_count"]

    assert count("growing", True) in ("refused", 5), "the control failed"
    return (trial := count("fixed", False)) not in ("refused", 5) and f"a summary of 5 is counted as {trial}"


Cluster(12740, "--memory", "1G").attack(body)
