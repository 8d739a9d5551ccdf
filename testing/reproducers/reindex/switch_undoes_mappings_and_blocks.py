#!/usr/bin/env python3
"""A reindex with a switch silently undoes the mappings and the write block that were acknowledged while it ran.

Promised: what was confirmed as saved is never lost (promise 213), "Fields can be added at any time"
(docs/following-changes.md), and a write block holds from its epoch on (promises 178 and 231, docs/api.md).

What happens: while the task copies, which may take hours, a client maps `sku` as a keyword through the alias, and writes
a listing. A `term` query finds it. From the switch on, the same query finds nothing, since the copy has guessed that the
field is a text. Likewise a block that an operator has set through the alias ends at the switch, and writes succeed again.
The task answers `"switched": true`, without a warning.

Cause: `LiveReindex::begin` (crates/jobs/src/live/mod.rs) reads the source's definition once. `State::switch`
(crates/coordinator/src/state/switch.rs) checks only that no document has been written since the last copy.

It is accepted if the change is refused, if the task fails, or if the change is carried over. The control maps the field
before the task begins, and sets the block on an index that is not being switched.
"""
from writes_and_tasks import *


def make(cluster, name):
    cluster.must("PUT", f"/{name}-1", {"aliases": {name: {}}})
    load(cluster, name, [(n, {"price": n}) for n in range(300)])


def add_field(cluster, name):
    status, _ = cluster.ask("PUT", f"/{name}/_mapping", {"properties": {"sku": {"type": "keyword"}}})
    return status == 200 and cluster.must("PUT", f"/{name}/_doc/new", {"sku": "AB-1"})


def found(cluster, name):
    return cluster.must("POST", f"/{name}/_count", {"query": {"term": {"sku": "AB-1"}}})["count"]


def takes_writes(cluster, name):
    return cluster.ask("PUT", f"/{name}/_doc/0", {"price": 1})[0] != 403


def body(cluster):
    wrong = []
    for name in ("control", "shop", "frozen"):
        make(cluster, name)
    assert add_field(cluster, "control") and has_switched(finish(cluster, begin_switch(cluster, "control", "control-2")))
    cluster.must("PUT", "/control/_block/write")
    assert found(cluster, "control") == 1 and not takes_writes(cluster, "control")

    task = begin_switch(cluster, "shop", "shop-2")
    if add_field(cluster, "shop"):
        assert found(cluster, "shop") == 1
        finish(cluster, task)
        if found(cluster, "shop") != 1:
            sku = next(iter(cluster.must("GET", "/shop/_mapping").values()))["mappings"]["properties"]["sku"]
            wrong.append(f"the keyword [sku] has become a {sku['type']}, and a term query no longer finds its listing")

    task = begin_switch(cluster, "frozen", "frozen-2")
    if cluster.ask("PUT", "/frozen/_block/write")[0] == 200:
        assert not takes_writes(cluster, "frozen")
        finish(cluster, task)
        if takes_writes(cluster, "frozen"):
            wrong.append("a write succeeded, though nobody had lifted the block")
    return "; ".join(wrong)


Cluster(12100, "--memory", "1G").attack(body)
