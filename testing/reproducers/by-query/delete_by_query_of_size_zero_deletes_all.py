#!/usr/bin/env python3
"""`_delete_by_query` with `"size": 0` deletes every match. OpenSearch refuses it with a 400, and deletes nothing.

That is the body of a counting search, sent again as a would-be dry run. `?scroll_size=0` does the same, and `_update_by_query` runs its script on every match.
For the body's `size`, OpenSearch 3.9 with its reindex module says "[size] cannot be [0] in a scroll context".

Promised (43, 105): a request means what it means in OpenSearch, and nothing that could change an answer is silently ignored.

Cause: `Plan::parse` in crates/jobs/src/by_query/mod.rs has `.clamp(1, MAX_BATCH)`.

Control: with `"size": 2` both delete all matches.
"""
from rig import *


def changed(cluster, index, path, request):
    cluster.must("POST", f"/{index}/_bulk", [{"index": {}}, {"n": 1}] * 5)
    status, _ = cluster.ask("POST", f"/{index}/{path}", {"query": {"match_all": {}}, **request})
    count = 5 - cluster.must("GET", f"/{index}/_count?q=n:1")["count"]
    say(path, request, status, "changed", count)
    return count


def body(cluster):
    assert changed(cluster, "control", "_delete_by_query", {"size": 2}) == 5
    counts = [changed(cluster, "a", "_delete_by_query", {"size": 0}), changed(cluster, "b", "_delete_by_query?scroll_size=0", {}),
              changed(cluster, "c", "_update_by_query", {"size": 0, "script": "ctx._source.n = 0"})]
    return any(counts) and f"requests with a size of 0 deleted or overwrote {counts} of 5 documents"


Cluster(12600, "--memory", "1G").attack(body)
