#!/usr/bin/env python3
"""One small `_msearch` with `bucket_script`s takes its gateway far past `--memory`, on an index of one document.

Each script builds lists of about 5 MB, which is within the 10 million units that a script may take at once. The request
has 20 searches of 60 such scripts, and needs only the right to read. The gateway, which was given 1G, keeps all 1,200
heaps until the answer is written. The guard here kills it at 2 GB, as a container's limit would.

Promises 82 (API.md: no request, however costly, takes a node down), 85 and 299 (docs/overload.md: a node keeps to its
`--memory`, and a request that needs too much gets a 400 or a 429).

Cause: a `Runner` (crates/script/src/runner.rs) keeps the heap of its last run until its next one, and nobody charges that to
an account. `of_search` in crates/dsl/src/script.rs charges only for the script's text. `Pipeline::parse` in
crates/api/src/search/aggregations/pipelines.rs makes one runner for each pipeline, and the search's `Answer` holds them all.

The control sends the same request with a script that builds nothing. An answer and a refusal are both accepted, so long
as every node keeps to its budget.
"""
from bystanders import *

LISTS = "def l=[1]; for (int i=0;i<10;i++) {l.addAll(l)} for (int i=0;i<280;i++) {l.subList(0,1024).add(1)} 1"


def request(script):
    pipelines = {f"s{n}": {"bucket_script": {"buckets_path": "_count", "script": script}} for n in range(60)}
    return [{}, {"size": 0, "aggs": {"colors": {"terms": {"field": "color"}, "aggs": pipelines}}}] * 20


def attack(cluster):
    cluster.must("PUT", "/shop", {"mappings": {"properties": {"color": {"type": "keyword"}}}})
    cluster.must("PUT", "/shop/_doc/1", {"color": "red"})
    answers = cluster.must("POST", "/shop/_msearch?timeout=60s", request("1"))["responses"]
    say(f"control: the largest node took {cluster.peak_mb} MB")
    assert all(it["status"] == 200 for it in answers) and cluster.peak_mb < 1024
    status, answer = cluster.ask("POST", "/shop/_msearch?timeout=60s", request(LISTS))
    say(f"with lists: {status} {str(answer)[:150]}; the largest node took {cluster.peak_mb} MB")
    if cluster.peak_mb > 1024 or not all(map(cluster.pid, cluster.names)):
        return f"one request took a node to {cluster.peak_mb} MB of --memory 1G; killed by the guard: {cluster.killed}"


Guarded(17010).attack(attack)
