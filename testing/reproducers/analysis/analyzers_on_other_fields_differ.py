#!/usr/bin/env python3
"""Queries that name an `analyzer`, on fields that are no text, answer otherwise than OpenSearch.

Promised: "do what OpenSearch does" (the contract). The expected answers are those of OpenSearch 3.9, with one shard.

1. With an `analyzer`, `cross_fields` puts a text and a keyword into one group, and adds up the best score of each word. Here it takes the best field.
2. `match_bool_prefix` with an `analyzer` makes a prefix of its last word, which a number refuses. Here it is looked for as a value.

The controls are the same queries without an `analyzer`.
"""
from rig import *

FIELDS = {"title": {"type": "text"}, "tag": {"type": "keyword"}, "n": {"type": "integer"}}
DOCUMENTS = [{"title": "red table", "tag": "ta", "n": 1}, {"title": "oak chair", "tag": "to", "n": 5}, {"title": "red lamp", "tag": "x", "n": 7}]
ACROSS = {"query": "ta red", "type": "cross_fields", "fields": ["title", "tag"]}
CONTROLS = [({"multi_match": ACROSS}, {"0": 0.214, "2": 0.214}), ({"match_bool_prefix": {"n": "5"}}, {"1": 1.0})]
CASES = [
    ({"multi_match": {**ACROSS, "analyzer": "standard"}}, {"0": 1.214, "2": 0.214}),
    ({"match_bool_prefix": {"n": {"query": "5", "analyzer": "standard"}}}, 400),
]


def body(cluster):
    def differences(cases):
        for query, expected in cases:
            status, answer = cluster.ask("POST", "/shop/_search", {"query": query})
            got = {hit["_id"]: round(hit["_score"], 3) for hit in answer["hits"]["hits"]} if status == 200 else status
            if got != expected:
                yield f"{json.dumps(query)} gives {got}, not {expected}"

    cluster.must("PUT", "/shop", {"mappings": {"properties": FIELDS}})
    for number, document in enumerate(DOCUMENTS):
        cluster.must("PUT", f"/shop/_doc/{number}", document)
    assert not list(differences(CONTROLS)), list(differences(CONTROLS))
    return "; ".join(differences(CASES))


Cluster(27540, "--nodes", "3").attack(body)
