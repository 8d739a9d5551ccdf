#!/usr/bin/env python3
"""A partial update with a `routing`, of a document that has none, hides it from every plain get, update and delete.

Promised: where the contract is silent, do what OpenSearch does. There the update is either a 404 (another shard), or it is applied and a plain
get still finds the document. compatibility.md says that writing an id "with another routing is a 409".
Cause: `is_elsewhere` in replica/partition/edit.rs lets any routing reach a document without one, and the new version takes the request's routing.
The control is the same update without a routing.
"""
from rig import *


def case(c, id, query):
    c.must("PUT", f"/shop/_doc/{id}", {"price": 1})
    updated = c.ask("POST", f"/shop/_update/{id}{query}", {"doc": {"price": 2}})[0]
    got, deleted = (c.ask(method, f"/shop/_doc/{id}")[0] for method in ("GET", "DELETE"))
    left = c.must("POST", "/shop/_count", {"query": {"ids": {"values": [id]}}})["count"]
    say(f"update{query}: {updated}; plain get: {got}; plain delete: {deleted}; still found by a search: {left}")
    return (got, deleted, left) != (200, 200, 0)


def body(c):
    assert not case(c, "1", ""), "the control failed"
    return case(c, "2", "?routing=seller7") and "a document that was indexed without a routing is not found without one"


Cluster(27300, "--memory", "1G").attack(body)
