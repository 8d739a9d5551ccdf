#!/usr/bin/env python3
"""After a `stop` filter, a `lenient` filter of synonyms leaves out a synonym that ends in a stop word. OpenSearch keeps its other words.

Promised (38): searches match as in OpenSearch, where "retinol" finds "vitamin a" here.
Cause: any gap spoils a part of a rule, where Lucene does not see one at the end (crates/source/src/analyzer/settings/filters.rs).
Control: the same filters in the other order.
"""
from rig import *


def body(c):
    def finds(index, filters):
        same = {"type": "synonym", "lenient": True, "synonyms": ["retinol, vitamin a"]}
        analysis = {"filter": {"same": same}, "analyzer": {"default": {"tokenizer": "standard", "filter": filters}}}
        c.must("PUT", index, {"settings": {"analysis": analysis}})
        c.must("PUT", f"{index}/_doc/1", {"title": "vitamin a"})
        return c.must("POST", f"{index}/_count", {"query": {"match": {"title": "retinol"}}})["count"] == 1

    assert finds("/control", ["same", "stop"]), "the control failed"
    return not finds("/shop", ["stop", "same"]) and "a word does not find its synonym"


Cluster(14000, "--memory", "1G").attack(body)
