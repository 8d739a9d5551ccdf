#!/usr/bin/env python3
"""Under the usual dynamic template that maps whole numbers as `integer`, a first document of `[10, 9.99]` still loses its fractions.

Promised: journal/bugs/t-a-first-document-lost-its-own-fractions.md, whose only exception is a template that asks for the type whatever the value.
Cause: crates/source/src/dynamic.rs, `map_if_unknown`, watches a field only if its type is spelled `long`, and only for JSON numbers.
Control: without the template, the document is refused.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)

    def outcome(index, kind, second):
        templates = [{"whole": {"match_mapping_type": "long", "mapping": {"type": kind}}}] if kind else []
        c.must("PUT", f"/{index}", {"mappings": {"dynamic_templates": templates}})
        if c.ask("PUT", f"/{index}/_doc/1", {"variants": [{"price": 10}, {"price": second}]})[0] == 400:
            return None
        total = c.must("POST", f"/{index}/_search", {"aggs": {"sum": {"sum": {"field": "variants.price"}}}})["aggregations"]["sum"]["value"]
        return abs(total - 19.99) > 0.001 and f"{index}: 10 and {second!r} sum to {total}"

    assert not outcome("control", None, 9.99), "the control failed"
    cases = ("integer", "integer", 9.99), ("short", "short", 9.99), ("unsigned", "unsigned_long", 9.99), ("quoted", None, "9.99")
    return "; ".join(filter(None, (outcome(*case) for case in cases)))


Cluster(23500, "--memory", "1G").attack(body)
