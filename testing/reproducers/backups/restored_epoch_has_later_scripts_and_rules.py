#!/usr/bin/env python3
"""A restore to an epoch silently gives the stored scripts, the templates and the rules of a mapping of up to a second later.

So undoing a bad deployment by restoring the epoch just before it brings the bad script back, leaves a deleted template deleted,
and gives an index that answers otherwise than it did at that epoch. After an outage of the store, "a second" is up to ten minutes.
Promised (189, 265, 270; docs/snapshots.md): a covered epoch is restored, or else refused. The only exception is that "a mapping may have
fields that were added just after the epoch".
Cause: `outlines` in crates/snapshots/src/restore/mod.rs compares only the aliases and settings at the two ends of the last segment. It
assumes that mappings only grow, but `search_analyzer`, `similarity`, `norms`, `_source` and `dynamic` change, and so does the global state.
Control: the same changes, made once the epoch has been saved. A refusal is accepted too.
"""
from backed_cluster import *


def trial(c, name, waits):
    def deploy(factor, analyzer):
        c.must("PUT", "/_scripts/price", {"script": {"lang": "painless", "source": f"ctx._source.price *= {factor}"}})
        c.must("PUT", f"/{name}/_mapping", {"properties": {"title": {"type": "text", "analyzer": "standard", "search_analyzer": analyzer}}})

    def state(index):
        return {"script": c.must("GET", "/_scripts/price")["script"]["source"], "template": c.ask("GET", "/_index_template/logs")[0],
                "hits": c.count(index, {"match": {"title": "Oak Table"}})}

    c.must("PUT", f"/{name}")
    c.must("PUT", "/_index_template/logs", {"index_patterns": ["logs-*"]})
    deploy(2, "standard")
    assert c.covers("vault", c.load(name, {"1": {"title": "oak table"}}))
    wanted = state(name)
    epoch = c.load(name, {"2": {"title": "pine chair"}})
    waits and c.covers("vault", epoch)
    deploy(0, "keyword")
    c.must("DELETE", "/_index_template/logs")
    assert c.covers("vault", c.load(name, {"3": {"title": "pine chair"}}))
    status, answer = c.restore("vault", name, f"{name}-then", epoch=epoch, include_global_state=True)
    assert status == 200 or status == 400 and not waits, answer
    if status == 200 and state(f"{name}-then") != wanted:
        return f"epoch {epoch} had {wanted}, and its restore has {state(f'{name}-then')}"


def body(c):
    c.repository("vault", continuous=True)
    assert not trial(c, "control", True), "the control failed"
    return trial(c, "shop", False) or trial(c, "again", False)


Backed(13000).attack(body)
