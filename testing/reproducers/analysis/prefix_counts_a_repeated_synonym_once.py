#!/usr/bin/env python3
"""An analyzed prefix scores lower than in OpenSearch if a stemmer makes two of its synonyms alike. The hits are the same.

Promised (35, 38): scores match Lucene's to a relative 1e-4.

Cause: "tv" and "tvs" both become "tv". Lucene keeps both in its query, and so counts each occurrence twice. Here a `match` did so too,
but neither a prefix under `analyze_wildcard` nor the last word of a `match_phrase_prefix` in a `search_as_you_type`.

Control: the `match`. Both scores are those of OpenSearch 3.9.
"""
from math import isclose

from rig import Cluster


def body(c):
    analysis = {"filter": {"same": {"type": "synonym_graph", "synonyms": ["tv, tvs, television set"]}}, "analyzer": {"shop": {"tokenizer": "standard", "filter": ["same", "porter_stem"]}}}
    c.must("PUT", "/shop", {"settings": {"analysis": analysis}, "mappings": {"properties": {"title": {"type": "text", "analyzer": "english", "search_analyzer": "shop"}}}})
    c.must("POST", "/shop/_bulk", [{"index": {}}, {"title": "tv stand"}, {"index": {}}, {"title": "sofa"}])

    def score(query):
        return c.must("POST", "/shop/_search", {"query": query})["hits"]["max_score"]

    assert isclose(control := score({"match": {"title": "tv"}}), 0.5545178, rel_tol=1e-4), control
    found = score({"simple_query_string": {"query": "tv*", "fields": ["title"], "analyze_wildcard": True}})
    return not isclose(found, 0.39608413, rel_tol=1e-4) and f"tv* scores {found}, and in OpenSearch 0.39608413"


Cluster(13000, "--memory", "1G").attack(body)
