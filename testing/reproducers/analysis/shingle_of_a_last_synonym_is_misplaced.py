#!/usr/bin/env python3
"""In the shingles of a `search_as_you_type`, an unfinished phrase misses a text that has its very words, if that text ends in a synonym of several words.

Promised (38): phrases and prefixes match as in OpenSearch, which finds that text. So did release 0.9.

Cause: with `synonym_graph` at index time, the last shingle, "television set", gets the position of the one before it.

Control: the same text with one more word.
"""
from rig import Cluster


def body(c):
    analysis = {"filter": {"same": {"type": "synonym_graph", "synonyms": ["tv, television set"]}}, "analyzer": {"shop": {"tokenizer": "standard", "filter": ["same"]}}}
    c.must("PUT", "/shop", {"settings": {"analysis": analysis}, "mappings": {"properties": {"box": {"type": "search_as_you_type", "analyzer": "shop"}}}})
    c.must("PUT", "/shop/_doc/control", {"box": "big television set stand"})
    c.must("PUT", "/shop/_doc/last", {"box": "big television set"})
    hits = c.must("POST", "/shop/_search", {"query": {"match_phrase_prefix": {"box._2gram": "big television s"}}})["hits"]["hits"]
    found = {hit["_id"] for hit in hits}
    assert "control" in found, found
    return "last" not in found and '"big television s" does not find "big television set"'


Cluster(13000, "--memory", "1G").attack(body)
