#!/usr/bin/env python3
"""`import` maps a price as a `long` and cuts its fractions off, if they follow a text that ends in half an emoji.

JavaScript writes such a text, as `"\\ud83d"`, whenever it shortens a title in the middle of an emoji, and the cluster takes
it. But the command stops looking at a document there, so it does not see the fields that come later. It exits with 0,
and 2.5 is searched and summed as 2. The same happens in an index that already has a `long`, where the file should be refused.

Promises: a field's type is the one that all its values fit (279), and a file of JSON with a fraction for a field of
whole numbers is refused (280); docs/importing.md, Types.

Cause: `profile` in `crates/epochal/src/import/file/json/fields.rs` drops the error of `serde_json`, which takes less JSON
than the cluster does.

Control: the same file with the whole emoji. Refusing the file passes.
"""
from rig import *
from import_sources import *


def total(cluster, index, title):
    done, types, _ = import_text(cluster, f"{index}.jsonl", '{"title": "Oak table", "price": 10}\n{"title": "%s", "price": 2.5}\n' % title)
    if done.returncode == 0:
        return types["price"], cluster.must("POST", f"/{index}/_search", {"aggs": {"a": {"sum": {"field": "price"}}}})["aggregations"]["a"]["value"]


def body(cluster):
    whole, half = r"Lovely mug \ud83d\ude00", r"Lovely mug \ud83d"
    for index in ["mapped-whole", "mapped-half"]:
        cluster.must("PUT", f"/{index}", {"mappings": {"properties": {"price": {"type": "long"}}}})
    assert total(cluster, "whole", whole) == ("float", 12.5) and total(cluster, "mapped-whole", whole) is None, "the control failed"
    found = {index: total(cluster, index, half) for index in ["half", "mapped-half"]}
    return "; ".join(f"into {index} it exits with 0, the price is a {it[0]}, and 10 and 2.5 sum to {it[1]}" for index, it in found.items() if it and it[1] != 12.5)


Cluster(16430).attack(body)
