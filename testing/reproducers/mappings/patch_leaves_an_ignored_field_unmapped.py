#!/usr/bin/env python3
"""A partial update does not map the fields that its document had while `dynamic` was `false`, though it is `true` by now.

Promised: "A field that the mapping lacks is added as OpenSearch would add it, unless `dynamic` is `false` or `strict`" (docs/api.md).
OpenSearch indexes the whole of the merged document, and so maps all of its fields.

What happens: the update is acknowledged, and its document is not found by the older field. Nothing is lost: the source is whole, and
`_update_by_query` maps and indexes the field.

Cause: only gateways add fields, and a gateway sees only the patch (`admit`, in crates/gateway/src/write/targets.rs).

The control writes the same document again by `_update_by_query`.
"""
from rig import *


def finds(cluster, index, path, body):
    cluster.must("PUT", f"/{index}?timeout=30s", {"mappings": {"dynamic": False}})
    cluster.must("PUT", f"/{index}/_doc/1?timeout=30s", {"wood": "oak"})
    cluster.must("PUT", f"/{index}/_mapping?timeout=30s", {"dynamic": True})
    cluster.must("POST", f"/{index}/{path}?timeout=30s", body)
    return cluster.must("GET", f"/{index}/_count?q=wood:oak&timeout=30s")["count"] == 1


def body(cluster):
    assert finds(cluster, "control", "_update_by_query", {}), "the control failed"
    if not finds(cluster, "shop", "_update/1", {"doc": {"price": 5}}):
        return "the patched document is not found by a field that it has"


Cluster(17290, "--memory", "1G").attack(body)
