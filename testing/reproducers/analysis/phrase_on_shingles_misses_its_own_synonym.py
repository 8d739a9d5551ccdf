#!/usr/bin/env python3
"""With a `synonym_graph` of `ny, new york, the big apple` in the search analyzer, the phrase prefix "the big apple" on `._2gram` does not find the document "the big apple". Nor does "ny".
OpenSearch 3.9 and dd2593c4 find it.

Promised (38): phrases and prefixes match as in OpenSearch.

Cause: not traced; probably af7edd69's changes of shingles or `keeps_own_reading` in crates/source/src/analyzer.

Control: without the synonyms.
"""
from rig import *


def count(c, index, analyzer):
    analysis = {"filter": {"g": {"type": "synonym_graph", "synonyms": ["ny, new york, the big apple"]}}, "analyzer": {"g": {"tokenizer": "standard", "filter": ["lowercase", "g"]}}}
    field = {"type": "search_as_you_type", "analyzer": "standard", "search_analyzer": analyzer}
    c.must("PUT", f"/{index}", {"settings": {"analysis": analysis}, "mappings": {"properties": {"y": field}}})
    c.must("PUT", f"/{index}/_doc/1", {"y": "the big apple"})
    return c.must("POST", f"/{index}/_count", {"query": {"match_phrase_prefix": {"y._2gram": "the big apple"}}})["count"]


def body(c):
    assert count(c, "control", "standard") == 1
    return count(c, "shop", "g") != 1 and "a document is not found by its own words"


Cluster(14000, "--memory", "1G").attack(body)
