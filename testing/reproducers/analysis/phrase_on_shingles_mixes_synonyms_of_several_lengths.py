#!/usr/bin/env python3
"""With synonyms of several lengths in its search analyzer, a phrase on the `._3gram` of a search box misses its very words.

Promised (38): phrases match as in OpenSearch, which finds this one.
Cause: the shingles of all readings share one row of positions, and a phrase needs one at each (crates/source/src/analyzer/shingles.rs).
Control: the same phrase on the field itself.
"""
from rig import *


def body(c):
    same = {"type": "synonym_graph", "synonyms": ["ny, new york, big apple city"]}
    analysis = {"filter": {"same": same}, "analyzer": {"asked": {"tokenizer": "standard", "filter": ["same"]}}}
    field = {"type": "search_as_you_type", "analyzer": "standard", "search_analyzer": "asked"}
    c.must("PUT", "/shop", {"settings": {"analysis": analysis}, "mappings": {"properties": {"box": field}}})
    c.must("PUT", "/shop/_doc/1", {"box": "new york tv"})
    count = lambda name: c.must("POST", "/shop/_count", {"query": {"match_phrase": {name: "new york tv"}}})["count"]
    assert count("box") == 1, "the control failed"
    return count("box._3gram") != 1 and "a document is not found by its own words"


Cluster(14000, "--memory", "1G").attack(body)
