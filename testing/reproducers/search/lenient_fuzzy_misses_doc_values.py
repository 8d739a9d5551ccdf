#!/usr/bin/env python3
"""A fuzzy word in a search of all fields misses its matches in a keyword that has only `doc_values`.

Promised: "do what OpenSearch does" (the contract). OpenSearch 3.9 tries the word on the column, and finds the document.

Cause: crates/dsl/src/query/text.rs (`near`). Such a field has no terms, and a lenient search passes over it.

The control is the same word without a misprint.
"""
from rig import *


def attack(cluster):
    cluster.must("PUT", "/shop", {"mappings": {"properties": {"code": {"type": "keyword", "index": False}}}})
    cluster.must("PUT", "/shop/_doc/1", {"code": "table"})
    assert cluster.must("GET", "/shop/_count?q=table")["count"] == 1
    status, answer = cluster.ask("GET", "/shop/_count?q=tabel~1")
    if status != 200 or answer["count"] != 1:
        return f"tabel~1 does not find table: {status} {answer}"


Cluster(27460, "--nodes", "3").attack(attack)
