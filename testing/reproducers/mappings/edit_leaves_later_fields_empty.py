#!/usr/bin/env python3
"""An edit of a long text's document is acknowledged, but the multi-fields that the text has gained do not find it.

Promised: docs/api.md: a new field is searchable in versions that are written from then on. OpenSearch finds it.

Cause: an epoch let reading one document cost at most twice the limit of a new one. An edit that was over that left out
the later fields whose long values it did not change (replica/src/partition/edit.rs), and was refused if it changed them.
"""
from rig import *


def body(cluster):
    text = {"type": "text"}
    cluster.must("PUT", "/shop", {"mappings": {"properties": {"text": text}}})
    cluster.must("PUT", "/shop/_doc/1?timeout=60s", {"text": " ".join(f"w{n}" for n in range(20_000)), "stock": 0})
    fields = {f"f{n}": text for n in range(200)}
    cluster.must("PUT", "/shop/_mapping", {"properties": {"text": {**text, "fields": fields}}})
    cluster.must("POST", "/shop/_update/1?timeout=60s", {"doc": {"stock": 1}})
    assert cluster.must("GET", "/shop/_count?q=text:w7")["count"] == 1
    return cluster.must("GET", "/shop/_count?q=text.f3:w7")["count"] == 0 and "a later field does not find the edited document"


Cluster(14520, "--nodes", "3").attack(body)
