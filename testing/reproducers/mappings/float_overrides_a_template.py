#!/usr/bin/env python3
"""A dynamic template for whole numbers whose type keeps fractions (`double`, `keyword`) is passed over if a later value has one.

The field becomes a `float`: sums and terms are wrong for good, and a document that the last release took gets a 400.
Promised: dynamic templates are as in OpenSearch; journal/bugs/t-a-first-document-lost-its-own-fractions.md is only about whole types.
Cause: crates/source/src/dynamic.rs, `map_if_unknown`: `may_be_fractional` no longer asks whether the template's type is a whole one.
Control: the same fields, mapped by a first document without the fraction.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)

    def outcome(index, is_primed):
        templates = [
            {"codes": {"match": "size*", "match_mapping_type": "long", "mapping": {"type": "keyword"}}},
            {"exact": {"match_mapping_type": "long", "mapping": {"type": "double"}}},
        ]
        c.must("PUT", f"/{index}", {"mappings": {"dynamic_templates": templates}})
        if is_primed:
            c.must("PUT", f"/{index}/_doc/1", {"amounts": 1, "sizes": 1})
        c.must("PUT", f"/{index}/_doc/1", {"amounts": [20000001, 0.5], "sizes": [10, 9.5]})
        wrong = []
        if c.must("POST", f"/{index}/_count", {"query": {"term": {"amounts": 20000000}}})["count"]:
            wrong.append("20000000 finds 20000001")
        if (status := c.ask("PUT", f"/{index}/_doc/2", {"sizes": "XL"})[0]) != 201:
            wrong.append(f"the size XL gets a {status}")
        say(index, c.must("GET", f"/{index}/_mapping")[index]["mappings"]["properties"])
        return "; ".join(wrong)

    assert not outcome("control", True), "the control failed"
    return outcome("shop", False)


Cluster(22120, "--memory", "1G").attack(body)
