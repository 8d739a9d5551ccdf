#!/usr/bin/env python3
"""A search of several indexes refuses its own sort values in `search_after`, so there is never a second page.

That happens if one index does not map the sort's field, which is what `unmapped_type` is for. The first page is right,
and the 400 blames the client's value. OpenSearch 3.9 gives every hit once.

Promises: docs/api.md, Searches, offers `unmapped_type`, `search_after` and searches of several indexes, and the changelog
adds "sorts and facets over several indexes"; a request means what it does in OpenSearch (105).

Cause: `Order::after` in `crates/dsl/src/sort.rs` reads the values by one index's mapping at a time. It takes only a
missing value for a field that this index lacks.

Control: the same paging over two indexes with equal mappings.
"""
from rig import *
from import_sources import *


def paging(cluster, names, key):
    search = {"size": 2, "sort": [key, "sku"]}
    expected, seen = ids(cluster.must("POST", f"/{names}/_search", {**search, "size": 50})), []
    for _ in range(20):
        status, answer = cluster.ask("POST", f"/{names}/_search", search)
        if status != 200:
            assert status == 400, answer
            return [f"{names} by {key}: after {len(seen)} of {len(expected)} hits, {answer['error']['root_cause'][0]['reason']}"]
        if not answer["hits"]["hits"]:
            break
        seen += ids(answer)
        search["search_after"] = answer["hits"]["hits"][-1]["sort"]
    return [] if seen == expected else [f"{names} by {key}: the pages have {seen}, and not {expected}"]


def body(cluster):
    for index, kind, start in [("goods", "float", 0.5), ("more", "float", 0.25), ("pages", None, 0)]:
        documents = {f"{index}{n}": {"sku": f"{index}{n}", **({"price": start + n} if kind else {})} for n in range(4)}
        fill(cluster, index, {"sku": "keyword", **({"price": kind} if kind else {})}, documents)
    key = {"price": {"unmapped_type": "float"}}
    assert not paging(cluster, "goods,more", key), "the control failed"
    return "; ".join(paging(cluster, "goods,pages", key))


Cluster(16360).attack(body)
