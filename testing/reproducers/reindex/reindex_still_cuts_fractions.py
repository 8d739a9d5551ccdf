#!/usr/bin/env python3
"""`_reindex` cuts fractions off if its sources disagree about a field, or if its source does not map the field.

The copy maps the price as a `long`, reports no failure, and then searches and sums 2.5 as 2. This is the limit that
journal/bugs/e42-reindex-cut-fractions-off.md names. Each case is tried with its documents in both orders.

Promise: "A field that holds fractions in the source gets a type that holds them in the destination" (docs/api.md,
Deleting and copying by a query).

Cause: `Discovery` in `crates/source/src/dynamic.rs` asks only the mapping of the index that the first document came from.

Control: one source that maps the price as a `float`. A copy that is refused or fails passes.
"""
from rig import *
from import_sources import *


def total(cluster, sources):
    copy = "copy-" + "-".join(sources)
    status, answer = cluster.ask("POST", "/_reindex", {"source": {"index": sources, "size": 1}, "dest": {"index": copy}})
    if status == 200 and not answer["failures"]:
        return cluster.must("POST", f"/{copy}/_search", {"aggs": {"a": {"sum": {"field": "price"}}}})["aggregations"]["a"]["value"]


def body(cluster):
    wrong = []
    for turn, prices in enumerate([[10, 2.5], [2.5, 10]]):
        documents = {str(n): {"price": price} for n, price in enumerate(prices)}
        fill(cluster, f"mapped{turn}", {"price": "float"}, documents)
        assert total(cluster, [f"mapped{turn}"]) == 12.5, "the control failed"
        fill(cluster, f"unmapped{turn}", {}, documents, mappings={"dynamic": False})
        for name, document in documents.items():
            fill(cluster, f"part{turn}{name}", {}, {name: document})
        for sources in [[f"unmapped{turn}"], [f"part{turn}0", f"part{turn}1"]]:
            if (found := total(cluster, sources)) not in (None, 12.5):
                wrong.append(f"{prices} from {sources} sum to {found}")
    return "; ".join(wrong)


Cluster(16460).attack(body)
