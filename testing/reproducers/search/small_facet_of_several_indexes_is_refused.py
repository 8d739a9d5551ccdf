#!/usr/bin/env python3
"""The top five brands, each with a count or a filter inside, are refused as soon as a second index is searched.

There are 1,200 brands and 70 models, and the second index has one document. The 400 speaks of 65,535 buckets or of 1,024
further searches, and says to lower a `size`, but no `size` helps. OpenSearch 3.9 answers, and so does one index here.

Promise: a search of several indexes has `terms` and `cardinality` of up to 20,000 values in an index, and `filter`
(docs/api.md, Searches).

Cause: `for_each_index` in `crates/dsl/src/merged.rs` asks each index for 20,000 buckets with everything inside them, so
the limits are applied to all values and not to those that are shown.

Control: the same searches of the first index alone.
"""
from rig import *
from import_sources import *

INNER = [{"cardinality": {"field": "model"}}, {"terms": {"field": "model", "size": 3}}, {"filter": {"match": {"title": "oak"}}}]


def body(cluster):
    fields = {"brand": "keyword", "model": "keyword", "title": "text"}
    listing = lambda n: {"brand": f"b{n}", "model": [f"m{it}" for it in range(70)], "title": "oak table"}
    fill(cluster, "first", fields, {str(n): listing(n) for n in range(1200)})
    fill(cluster, "second", fields, {"0": listing(0)})
    wrong = []
    for inner in INNER:
        search = {"size": 0, "aggs": {"brands": {"terms": {"field": "brand", "size": 5}, "aggs": {"inner": inner}}}}
        cluster.must("POST", "/first/_search", search)
        status, answer = cluster.ask("POST", "/first,second/_search?timeout=60s", search)
        assert status in (200, 400), answer
        if status == 400:
            wrong.append(f"with a {next(iter(inner))} inside: {answer['error']['root_cause'][0]['reason'][:45]}")
    return "; ".join(wrong)


Cluster(16510).attack(body)
