#!/usr/bin/env python3
"""In a `search_as_you_type` with indexed synonyms, an unfinished phrase that is one synonym of several words scores lower than in OpenSearch.

Promised (docs/compatibility.md): scores are OpenSearch's. These are those of 3.9.
Cause: it seems that OpenSearch counts a reading of one word in `._index_prefix`, once for each shingle that begins with it.
Control: the same phrase after another word.
"""
from rig import *

RULES = ["tv, television set", "sofa, settee"]
TITLES = ["tv sofa", "tv oak", "television settee oak", "tv sofa oak tv sofa", "oak", "tv sofa" + " oak" * 100]


def body(c):
    def scores(text):
        hits = c.must("POST", "/shop/_search", {"query": {"match_phrase_prefix": {"box": text}}})["hits"]["hits"]
        return [round(hit["_score"], 3) for hit in hits]

    filters = {"flat": {"type": "synonym", "synonyms": RULES}, "graph": {"type": "synonym_graph", "synonyms": RULES}}
    analysis = {"filter": filters, "analyzer": {name: {"tokenizer": "standard", "filter": [name]} for name in filters}}
    box = {"type": "search_as_you_type", "analyzer": "flat", "search_analyzer": "graph"}
    c.must("PUT", "/shop", {"settings": {"analysis": analysis}, "mappings": {"properties": {"box": box}}})
    for number, title in enumerate(TITLES):
        c.must("PUT", f"/shop/_doc/{number}", {"box": title})
    assert scores("oak tv") == [0.773], "the control failed"
    return (found := scores("tv")) not in ([0.869, 0.843, it, 0.649, 0.446] for it in (0.819, 0.82)) and f"the scores are {found}"


Cluster(12700).attack(body)
