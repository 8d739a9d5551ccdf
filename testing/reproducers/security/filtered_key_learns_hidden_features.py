#!/usr/bin/env python3
"""A seller's key works out a hidden rival's number from one score.

`sold` is a `rank_features` with each seller's sales of a product. Without a `pivot`, a `rank_feature` query scores `own / (own + pivot)`, and the pivot is about
the geometric mean over all documents, hidden or not. So Ann learns the market's mean for each product that she sells, and with one rival that rival's figure, to within 1%.

Promised (177; docs/security.md): "What would tell of all documents gets a 403". The manual admits that scores go by the whole index, but says only that
they "give away a little of how common a word is". This is a value. It is a further route to K30.

Cause: `typical_value` in crates/search/src/gateway/rewrite.rs ignores the key's filter, and nothing calls `require_all_documents`.

Control: without the rival, the pivot is Ann's own value.
"""
from flags_and_keys import Keyed
from rig import *


def pivot(cluster):
    status, answer = cluster.ask("POST", "/listings/_search", {"query": {"rank_feature": {"field": "sold.lamp"}}}, key="ann")
    return 10 if status == 403 else 10 / answer["hits"]["hits"][0]["_score"] - 10


def body(cluster):
    cluster.must("PUT", "/listings", {"mappings": {"properties": {"seller": {"type": "keyword"}, "sold": {"type": "rank_features"}}}})
    cluster.must("PUT", "/listings/_doc/1", {"seller": "ann", "sold": {"lamp": 10}})
    cluster.add_key("ann", {"filter": {"term": {"seller": "ann"}}})
    assert round(pivot(cluster)) == 10
    guesses = {}
    for sold in (160, 700, 2500):
        cluster.must("PUT", "/listings/_doc/2", {"seller": "bob", "sold": {"lamp": sold}})
        guesses[sold] = round(pivot(cluster) ** 2 / 10)
    return all(abs(guess / sold - 1) < 0.15 for sold, guess in guesses.items()) and f"Bob's hidden sales, and what Ann worked out: {guesses}"


Keyed(12600, "--memory", "1G").attack(body)
