#!/usr/bin/env python3
"""A field is made with `"index_options": "docs"`, and later gets `"positions"`. A restored index scores it otherwise, and has another first hit.

Promised (docs/operations.md): scores are not among what a restore does not keep.
Cause: 42bc6d1b saves only the fields with `NoFrequencies` and no `CountsDistinctWords`. This one has the second without the first.
Control (CONTROL=1): the change goes the other way.
"""
from rig import *


def body(c):
    mapping = lambda options: {"properties": {"title": {"type": "text", "index_options": options}}}
    first, later = ("positions", "docs") if os.environ.get("CONTROL") else ("docs", "positions")
    c.must("PUT", "/shop", {"mappings": mapping(first)})
    for id, title in enumerate(["oak oak oak oak oak elm", "oak elm ash", "oak fir", "oak oak yew"]):
        c.must("PUT", f"/shop/_doc/{id}", {"title": title})
    say("the change gets a", c.ask("PUT", "/shop/_mapping", mapping(later))[0])
    hits = lambda: [(it["_id"], it["_score"]) for it in c.must("POST", "/shop/_search", {"query": {"match": {"title": "elm"}}})["hits"]["hits"]]
    before = hits()
    assert c.cli("backup", f"{c.dir}/saved", "--dir", c.dir).returncode == 0
    c.must("DELETE", "/shop")
    assert c.cli("restore", f"{c.dir}/saved", "--dir", c.dir).returncode == 0
    return hits() != before and f"the original gave {before}, and the restored index gives {hits()}"


Cluster(14600, "--memory", "1G").attack(body)
