#!/usr/bin/env python3
"""`PUT /shop/_settings` with `{"analysis.*": null}` is acknowledged and resets nothing, so the synonyms go on matching.

Promised (43, docs/api.md): "A null resets a setting, or all that fit a pattern", and nothing that could change an answer is silently ignored.
Cause: `Changes` in `api/manage/settings.rs` holds a pattern only against the kept settings, and not against `analysis`.
Control: an index without the synonyms.
"""
from rig import *

SETTINGS = {"analysis": {"filter": {"same": {"type": "synonym_graph", "synonyms": ["sofa, couch"]}},
                         "analyzer": {"default_search": {"tokenizer": "standard", "filter": ["same"]}}}}


def body(cluster):
    count = lambda index: cluster.must("POST", f"/{index}/_count", {"query": {"match": {"title": "couch"}}})["count"]
    cluster.must("PUT", "/shop", {"settings": SETTINGS})
    for index in "control", "shop":
        cluster.must("PUT", f"/{index}/_doc/1", {"title": "red sofa"})
    assert (count("control"), count("shop")) == (0, 1), "the control failed"
    if cluster.ask("PUT", "/shop/_settings", {"analysis.*": None})[0] == 200 and count("shop"):
        return "the reset was acknowledged, and the synonym still matches"


Cluster(11200).attack(body)
