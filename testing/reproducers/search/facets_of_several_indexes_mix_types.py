#!/usr/bin/env python3
"""A `terms` over several indexes has wrong keys and counts unless all of them give the field the same kind of key.

1. The price is a `float` in one index and a `long` in a later one, as dynamic mapping makes it from a first price of 9.
   With `typed_keys` the answer is called `lterms`, though it has the keys 9.5 and 9.75. OpenSearch's Java client goes
   by that name, and shows three buckets that all have the key 9. From OpenSearch it gets `dterms`, and the right keys.
2. One index does not map the field, and the facet has a `missing`. Its documents get a bucket of their own, with the
   key "0" beside the other index's 0. So the count of that value is split, and with a small `size` another value wins.
   OpenSearch refuses this search.
3. Different values of an `unsigned_long` from 2^63 on are put into one bucket, and `cardinality` counts them as one.

Promises: the aggregations of a search of several indexes are exact (docs/api.md, Searches); the clients work unchanged (117).

Cause: `add_up` in `crates/dsl/src/merged.rs` takes the type of the last index that has buckets. Its `compare` holds a
string and a number apart, and compares whole numbers beyond an `i64` as doubles.

Control: the same documents in one index. A 400 passes.
"""
from rig import *
from import_sources import *

FIELDS = {"price": "float", "stars": "integer", "hash": "unsigned_long"}
FIRST = {f"a{n}": {"price": price, "stars": stars, "hash": 2**63 + n} for n, (price, stars) in enumerate([(9.5, 0), (9.75, 0), (9.5, 5), (9.5, 5), (9.5, 5)])}
SECOND = {f"b{n}": {"price": 9, "hash": 2**63 + 10 + n} for n in range(2)}


def faults(cluster, names):
    def facet(**options):
        status, answer = cluster.ask("POST", f"/{names}/_search?typed_keys=true", {"size": 0, "aggs": {"a": {"terms": options}}})
        assert status == 200 or status == 400 and "," in names, answer
        for name, it in answer.get("aggregations", {}).items():
            yield name.split("#")[0], [(bucket["key"], bucket["doc_count"]) for bucket in it["buckets"]]

    wrong = [f"the prices {found} are called {kind}" for kind, found in facet(field="price") if kind != "dterms"]
    for _, found in facet(field="stars", missing=0):
        if [(str(key), count) for key, count in found] != [("0", 4), ("5", 3)]:
            wrong.append(f"4 documents with 0 stars and 3 with 5 give {found}")
    return wrong + [f"7 different hashes give {found}" for _, found in facet(field="hash") if len(found) != 7]


def body(cluster):
    fill(cluster, "whole", FIELDS, FIRST | SECOND)
    assert not faults(cluster, "whole"), "the control failed"
    fill(cluster, "first", FIELDS, FIRST)
    fill(cluster, "second", {"hash": "unsigned_long"}, SECOND)
    return "; ".join(faults(cluster, "first,second"))


Cluster(16340).attack(body)
