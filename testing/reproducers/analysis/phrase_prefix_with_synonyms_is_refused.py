#!/usr/bin/env python3
"""A phrase prefix of four or five words with synonyms gets a 400 from a `search_as_you_type`, where the last release finds the document.

Promised (38): phrases match as in OpenSearch, which finds it.
Cause (547d8ac3): `or_in_any_reading` (crates/dsl/src/query/text.rs) adds a phrase for each reading in each field of shingles,
and `loose_phrase` charges each 50 of the 4,096 expansions. The field of single words, which stands in for many readings, multiplies them too.
Controls: 974fdc86 and bb576157 hold, and so does the same search of `title` alone.
"""
from rig import *


def body(c):
    same = {"type": "synonym_graph", "synonyms": ["ny, new york, big apple city", "couch, sofa, settee, love seat", "nightstand, bedside table, night table"]}
    analysis = {"filter": {"same": same}, "analyzer": {"graph": {"tokenizer": "standard", "filter": ["lowercase", "same"]}}}
    title = {"type": "search_as_you_type", "analyzer": "standard", "search_analyzer": "graph"}
    c.must("PUT", "/shop", {"settings": {"analysis": analysis}, "mappings": {"properties": {"title": title}}})
    c.must("PUT", "/shop/_doc/1", {"title": "ny sofa and nightstand set"})
    search = lambda *fields: c.ask("POST", "/shop/_count", {"query": {"multi_match": {"query": "ny sofa and nightstand", "type": "phrase_prefix", "fields": fields}}})
    assert search("title")[1]["count"] == 1, "the control failed"
    status, answer = search("title", "title._2gram", "title._3gram")
    return answer.get("count") != 1 and f"the search got a {status}: {str(answer)[:200]}"


Cluster(14000, "--memory", "1G").attack(body)
