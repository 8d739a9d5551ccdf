#!/usr/bin/env python3
"""A template of bb576157 with a required `_routing` is obeyed after the upgrade, though nobody has put it again, if the index is made by `PUT /index`.
An index that a write makes from the same template takes documents without a routing. Set PREVIOUS to bb576157.

Promised (214; CHANGELOG.md): "Put those aliases, mappings and templates again", and "both are obeyed once they are put again".
Cause: `draft_for` in crates/api/src/manage/templates.rs reads the template's text anew with the cluster's present `has_prefixes`, while a write uses its stored schema.
Control: the same requests before the upgrade.
"""
from mixed_builds import *


def body():
    with cluster_of(previous(), 14400, "--memory", "1G") as c:
        def statuses(day):
            c.must("PUT", f"/orders-{day}-put")
            return [c.ask("PUT", f"/orders-{day}-{how}/_doc/1", {"n": 1})[0] for how in ("put", "written")]

        c.must("PUT", "/_index_template/orders", {"index_patterns": ["orders-*"], "template": {"mappings": {"_routing": {"required": True}}}})
        assert statuses(1) == [201, 201]
        step_through_the_last_release(c)
        finish(c)
        put, written = statuses(2)
        return [put, written] != [201, 201] and f"a write without a routing gets a {put} in an index that was put, and a {written} in one that it makes itself"


judge(body)
