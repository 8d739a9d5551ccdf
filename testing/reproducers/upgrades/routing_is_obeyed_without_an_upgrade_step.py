#!/usr/bin/env python3
"""A program that declares an alias's `routing` or a required `_routing` loses its gets, deletes and writes, and the changelog has no step for that.

bb576157 ignored both, so a program could write by a seller's alias, and get, update or delete by the index's name. Both are now obeyed on purpose, as in an OpenSearch index of several shards.

Promised (214): what breaks a program has a step in the changelog. This looks for that step, and follows it.

Control: an alias without a routing, which is the other way that the step offers.
"""
import pathlib
from rig import *


def body(cluster):
    def program(index, alias, **routing):
        cluster.must("PUT", f"/{index}", {"aliases": {f"{index}-anna": alias}})
        cluster.must("PUT", f"/{index}-anna/_doc/1", {"title": "oak table"})
        path = f"/{index}/_doc/1" + "?routing=anna" * bool(routing)
        got, edited = cluster.ask("GET", path)[0], cluster.ask("PUT", path, {"title": "oak desk"})[0]
        errors = cluster.ask("POST", "/_bulk", [{"delete": {"_index": index, "_id": "1", **routing}}])[1]["errors"]
        return got, edited, errors, cluster.must("GET", f"/{index}/_count")["count"]

    assert program("control", {}) == (200, 200, False, 0)
    cluster.must("PUT", "/orders", {"mappings": {"_routing": {"required": True}}})
    as_before = program("old", {"routing": "anna"}), cluster.ask("PUT", "/orders/_doc/1", {})[0]
    as_advised = program("new", {"routing": "anna"}, routing="anna"), cluster.ask("PUT", "/orders/_doc/1?routing=anna", {})[0]
    if (as_before, as_advised) != (((404, 409, False, 1), 400), ((200, 200, False, 0), 201)):
        return f"without the routing a program gets {as_before}, and with it {as_advised}"
    steps = (pathlib.Path(__file__).resolve().parents[3] / "CHANGELOG.md").read_text()
    if "| Declare a `routing` for an alias, or a required `_routing` |" not in steps:
        return "the changelog has no step"


Cluster(13600, "--memory", "1G").attack(body)
