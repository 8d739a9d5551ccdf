#!/usr/bin/env python3
"""With a `min_doc_count`, the `sum_other_doc_count` of a `terms` is too high if the documents are in several indexes.

The brands have 4, 4, 2 and 1 listings. With a `size` of 1 and a `min_doc_count` of 3, the others come to 4 in one index, and to 7 when
the same listings are in two. OpenSearch gives 4 for the two indexes.

Promises 40 and 105 (docs/api.md, Searches; API.md, Introduction): the facets of several indexes are exact, and mean what they do in OpenSearch.

Cause: crates/dsl/src/merged.rs adds up `matched` before it drops the buckets that are below the `min_doc_count`.

The control has all the listings in one index.
"""
from rig import *
from page_through import create


def others(c, target):
    facet = {"terms": {"field": "brand", "size": 1, "min_doc_count": 3}}
    return c.must("POST", f"/{target}/_search", {"size": 0, "aggs": {"brands": facet}})["aggregations"]["brands"]["sum_other_doc_count"]


def attack(c):
    listings = [{"sku": str(n), "brand": brand} for n, brand in enumerate("abcabcbcdbc")]
    for name, some in ("whole", listings), ("left", listings[:6]), ("right", listings[6:]):
        create(c, name, {"sku": "keyword", "brand": "keyword"}, some)
    assert others(c, "whole") == 4
    found = others(c, "left,right")
    return found != 4 and f"the others are {found} in two indexes, and 4 in one"


Cluster(20620).attack(attack)
