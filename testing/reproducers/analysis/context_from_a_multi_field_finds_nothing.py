#!/usr/bin/env python3
"""A completion whose context has a multi-field as its `path`, such as `brand.keyword`, suggests nothing (Q13 by another route).

With `"contexts": [{"name": "brand", "type": "category", "path": "brand.keyword"}]`, every request for a context gives no options, with a 200. OpenSearch 3.9 gives them, with or without a normalizer on that multi-field.
The same holds for the `.keyword` of a dynamically mapped field, and for a `path` that is filled by `copy_to`.

Promised (221, 43): completions answer as in OpenSearch, and nothing is ignored in silence.

Cause: `Suggester::consider` in crates/suggest/src/completion.rs fetches only the `path` itself of a source, where a multi-field has no value of its own.

Control: the same with `"path": "brand"`.
"""
from rig import *


def body(cluster):
    def options(index, path):
        brand = {"type": "keyword", "fields": {"keyword": {"type": "keyword"}}, "copy_to": "labels"}
        suggest = {"type": "completion", "contexts": [{"name": "brand", "type": "category", "path": path}]}
        cluster.must("PUT", f"/{index}", {"mappings": {"properties": {"brand": brand, "labels": {"type": "keyword"}, "suggest": suggest}}})
        cluster.must("PUT", f"/{index}/_doc/1", {"brand": "acme", "suggest": "oak table"})
        answer = cluster.must("POST", f"/{index}/_search", {"suggest": {"s": {"prefix": "oa", "completion": {"field": "suggest", "contexts": {"brand": "acme"}}}}})
        return [option["text"] for option in answer["suggest"]["s"][0]["options"]]

    assert options("control", "brand") == ["oak table"]
    if (found := [options("shop", "brand.keyword"), options("copied", "labels")]) != [["oak table"]] * 2:
        return f"the options by a multi-field and by copy_to are {found}"


Cluster(13600, "--memory", "1G").attack(body)
