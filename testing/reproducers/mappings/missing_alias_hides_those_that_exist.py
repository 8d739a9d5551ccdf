#!/usr/bin/env python3
"""`GET /_alias/live,next` leaves `live` out of its answer if `next` does not exist.

OpenSearch 3.9 gives a 404 too, but with the aliases that it found beside the error. A deployment script that calls
`get_alias(name="live,next", ignore=404)` is told here that no index is live.

Promised (105): a request means what it means in OpenSearch.

Cause: the listing in crates/api/src/manage/aliases.rs answers with the error alone.

Control: `GET /_alias/live`.
"""
from rig import *


def body(cluster):
    cluster.must("PUT", "/clients-shop", {"aliases": {"clients-live": {}}})
    assert "clients-shop" in cluster.must("GET", "/_alias/clients-live"), "the control failed"
    status, answer = cluster.ask("GET", "/_alias/clients-live,clients-next")
    assert status == 404, answer
    return "clients-shop" not in answer and f"the alias that exists is not listed: {answer}"


Cluster(12280, "--memory", "1G").attack(body)
