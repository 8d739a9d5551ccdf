#!/usr/bin/env python3
"""A `default_search` that `PUT /_settings` adds is acknowledged, and passed over by every mapped field that has an `analyzer`.

So new search-time synonyms find nothing in that field. A later reindex with a switch,
which is given no difference, then changes the answer.

Promised (43, docs/api.md): "a search takes `search_analyzer`, else `default_search`, else `analyzer`", and `analysis` can be added to, "so search-time
synonyms change at one epoch, without reindexing".
Cause: `prefer_default_search` is applied when a field is mapped, and not when the analyzers change.
Control: an index that has the same settings from its start.
"""
from rig import *

SETTINGS = {"analysis": {"filter": {"same": {"type": "synonym_graph", "synonyms": ["sofa, couch"]}},
                         "analyzer": {"default_search": {"tokenizer": "standard", "filter": ["lowercase", "same"]}}}}
MAPPINGS = {"properties": {"title": {"type": "text", "analyzer": "english"}}}


def body(cluster):
    count = lambda index: cluster.must("POST", f"/{index}/_count", {"query": {"match": {"title": "couch"}}})["count"]
    cluster.must("PUT", "/control", {"settings": SETTINGS, "mappings": MAPPINGS})
    cluster.must("PUT", "/shop", {"mappings": MAPPINGS})
    for index in "control", "shop":
        cluster.must("PUT", f"/{index}/_doc/1", {"title": "red sofa"})
    assert count("control") == 1, "the control failed"

    if cluster.ask("PUT", "/shop/_settings", SETTINGS)[0] == 200 and count("shop") == 0:
        cluster.must("POST", "/_reindex/_switch", {"source": {"index": "shop"}, "dest": {"index": "shop-2"}, "delete_source": True})
        return f"the synonym finds 0 documents, and {count('shop')} after a switch that changes nothing"


Cluster(11200).attack(body)
