#!/usr/bin/env python3
"""A text that was cut inside an emoji, as JavaScript's `slice` and `JSON.stringify` give it, gets a 400 in a document or a query. OpenSearch 3.9 takes both.

Promised: docs/switching.md: "Your application keeps its client and its requests"; compatibility.md lists no such difference.
Cause: the JSON readers of crates/source and crates/dsl/src/json.rs refuse a lone surrogate's escape.
Control: the whole emoji.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)

    def statuses(id, text):
        return c.ask("PUT", f"/shop/_doc/{id}", {"title": text})[0], c.ask("POST", "/shop/_search", {"query": {"match": {"title": text}}})[0]

    assert statuses(1, "nice \ud83d\ude00") == (201, 200), "the control failed"
    if (got := statuses(2, "nice \ud83d")) != (201, 200):
        return f"the write and the search get {got}"


Cluster(22460, "--memory", "1G").attack(body)
