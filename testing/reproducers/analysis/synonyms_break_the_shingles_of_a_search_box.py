#!/usr/bin/env python3
"""With a synonym in its `search_analyzer`, the shingles of a `search_as_you_type` field do not find their own text.

Given `sofa, couch`, a `match` of "sofa bed" on `title._2gram` with the operator `and` finds neither "sofa bed" nor "couch
bed", and without it only one of them. OpenSearch 3.9 finds both each time. The usual `bool_prefix` over the field and its
shingles therefore ranks otherwise too.

Promise: analyzers and queries answer as OpenSearch's do, apart from the listed differences (42, 105).

Cause, which is a guess: `crates/source/src/analyzer/mod.rs` makes the shingles of such a field from the tokens in
a row, so a word is joined to its own synonym. OpenSearch follows each way through the graph for this type.

Control: the same searches for words that have no synonym. Refusing the mapping or the search passes.
"""
from rig import *
from import_sources import *


def body(cluster):
    analysis = {"filter": {"same": {"type": "synonym_graph", "synonyms": ["sofa, couch"]}},
                "analyzer": {"asked": {"tokenizer": "standard", "filter": ["lowercase", "same"]}}}
    title = {"type": "search_as_you_type", "analyzer": "standard", "search_analyzer": "asked"}
    status, answer = cluster.ask("PUT", "/shop", {"settings": {"analysis": analysis}, "mappings": {"properties": {"title": title}}})
    if status == 400:
        return None
    for name in ["sofa", "couch", "bunk"]:
        cluster.must("PUT", f"/shop/_doc/{name}?refresh=true", {"title": f"{name} bed grey"})
    wrong = []
    for operator in ["and", "or"]:
        search = lambda text: {"query": {"match": {"title._2gram": {"query": text, "operator": operator}}}}
        assert ids(cluster.must("POST", "/shop/_search", search("bunk bed"))) == ["bunk"], "the control failed"
        status, answer = cluster.ask("POST", "/shop/_search", search("sofa bed"))
        assert status in (200, 400), answer
        if status == 200 and sorted(ids(answer)) != ["couch", "sofa"]:
            wrong.append(f"with {operator}, sofa bed finds {ids(answer)}")
    return "; ".join(wrong)


Cluster(16560).attack(body)
