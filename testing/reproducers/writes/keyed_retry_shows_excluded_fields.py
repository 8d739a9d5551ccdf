#!/usr/bin/env python3
"""Promises 20 and 225: each retry gets the first result, and a mapping's `_source` filter shapes an update's answer.

The keyed retry of `_update?_source=true` shows the fields that the mapping excludes, once a switch with `delete_source` has replaced the index.
Cause: `Filters::add_mappings` (api/write/shown.rs) looks the filter up by the first attempt's index name in the present catalog, and applies none if that is gone.
Control: a retry before the switch.
"""
from rig import Cluster, say


def body(c):
    c.must("PUT", "/shop-1", {"aliases": {"shop": {}}, "mappings": {"_source": {"excludes": ["cost"]}}})
    c.must("PUT", "/shop/_doc/1", {"price": 9, "cost": 5})
    send = lambda via: c.must("POST", "/shop/_update/1?_source=true", {"doc": {"price": 8}}, via=via, headers={"Idempotency-Key": "k"})
    first = send("a1")
    assert send("b1") == first and "cost" not in first["get"]["_source"], "the control"
    c.must("POST", "/_reindex/_switch", {"source": {"index": "shop"}, "dest": {"index": "shop-2"}, "delete_source": True})
    assert "cost" not in c.must("GET", "/shop/_doc/1", via="b1")["_source"]
    retry = send("b1")
    return retry != first and f"the first answer had {first['get']}, and its retry has {retry['get']}"


Cluster(10100).attack(body)
