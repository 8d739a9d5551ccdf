#!/usr/bin/env python3
"""A reindex with a switch that is refused with a 400 has created its destination, so it can never be sent again.

Promised: a 400 means that nothing was applied, also for requests of many steps (promise 110), and a second such task
on one index "gets a 400" (promise 260, docs/api.md).

What happens: while one task runs, a second is refused, and its reason does not say that it has left an index behind.
When the first has been cancelled, the very same request gets "already exists, so [dest] cannot define it".

Cause: `LiveReindex::begin` (crates/jobs/src/live/mod.rs) calls `create_like` before the coordinator looks for a rival, in
`take_effect` (crates/coordinator/src/state/jobs.rs).

The control is refused for having no alias to switch, and leaves nothing.
"""
from writes_and_tasks import *


def switch(cluster, source, destination):
    dest = {"index": destination, "mappings": {"properties": {"price": {"type": "double"}}}}
    return cluster.ask("POST", "/_reindex/_switch", {"source": {"index": source}, "dest": dest})


def body(cluster):
    load(cluster, "plain", [(1, {"price": 1})])
    assert switch(cluster, "plain", "plain-2")[0] == 400 and cluster.ask("GET", "/plain-2")[0] == 404
    cluster.must("PUT", "/shop-1", {"aliases": {"shop": {}}})
    load(cluster, "shop", [(n, {"price": n}) for n in range(300)])
    task = begin_switch(cluster, "shop", "shop-2")
    assert switch(cluster, "shop", "shop-3")[0] == 400
    if cluster.ask("GET", "/shop-3")[0] == 200:
        cluster.must("POST", f"/_tasks/{task}/_cancel?wait_for_completion=true")
        status, answer = switch(cluster, "shop", "shop-3")
        return f"a request that got a 400 has created [shop-3]; sent again, it gets {status} {answer.get('error', {}).get('reason')}"


Cluster(12100, "--memory", "1G").attack(body)
