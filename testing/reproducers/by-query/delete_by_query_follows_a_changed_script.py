#!/usr/bin/env python3
"""A running `_delete_by_query` deletes documents that never matched it, if the stored script of its query is changed meanwhile.

Promise 55 (docs/api.md): it deletes the matches of one epoch. docs/api.md, Tasks: a task "keeps the indexes, the time and the stored
script that it began with".

What happens: a task deletes the 100 listings that a stored script finds too cheap. The script is then given another meaning, for
later requests. The task's further pages use that, and it deletes hundreds of other listings.

Cause: the cursor (`Progress::stored_script`, crates/jobs/src/by_query/run.rs) keeps only the script that edits. Each page reads its
query again, with the stored scripts of the latest catalog.
Control: without the change, just the 100 are deleted.
"""
from rig import *

COUNT, CHEAP = 1000, 100


def lost(cluster, name, is_changed):
    def store(source):
        cluster.must("PUT", "/_scripts/unwanted", {"script": {"lang": "painless", "source": source}})

    cluster.must("POST", f"/{name}/_bulk", [line for n in range(COUNT) for line in ({"index": {"_id": str(n)}}, {"price": n})])
    store(f"doc['price'].value < {CHEAP}")
    query = {"query": {"bool": {"filter": {"script": {"script": {"id": "unwanted"}}}}}}
    task = cluster.must("POST", f"/{name}/_delete_by_query?scroll_size=20&requests_per_second=2&wait_for_completion=false", query)["task"]
    assert until(lambda: cluster.must("GET", f"/_tasks/{task}")["task"]["status"]["deleted"], 20)
    if is_changed:
        store(f"doc['price'].value >= {CHEAP}")
    cluster.must("POST", f"/_delete_by_query/{task}/_rethrottle?requests_per_second=-1")
    answer = cluster.must("GET", f"/_tasks/{task}?wait_for_completion=true")
    say(name, answer.get("response") or answer["error"])
    return COUNT - CHEAP - cluster.must("POST", f"/{name}/_count", {"query": {"range": {"price": {"gte": CHEAP}}}})["count"]


def body(cluster):
    assert lost(cluster, "control", False) == 0, "the control failed"
    if count := lost(cluster, "shop", True):
        return f"a task that began with {CHEAP} matches deleted {count} documents that were not among them"


Cluster(11100, "--memory", "1G").attack(body)
