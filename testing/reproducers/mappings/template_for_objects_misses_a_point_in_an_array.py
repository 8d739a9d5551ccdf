#!/usr/bin/env python3
"""A dynamic template for objects passes over a point or a completion that is written as an array.

What happens: under `{"match": "location", "match_mapping_type": "object", "mapping": {"type": "geo_point"}}`, a first value of `[13.4, 52.5]`
maps the field as a `float` for good. Searches by distance then fail, and later points that are written as objects get a 400.
`["oak", "table"]` likewise makes a text in place of a `completion`. OpenSearch 3.9 applies the template, as those types read whole arrays.

Promised (105; docs/api.md): "A field that the mapping lacks is added as OpenSearch would add it".

Cause: `Growth::value` in crates/source/src/dynamic.rs goes into an array without first offering it to the templates as an object.

Control: the same template without `match_mapping_type`.
"""
from rig import *

VALUES = {"geo_point": [13.4, 52.5], "completion": ["oak", "table"]}


def mapped(cluster, name, kind, condition):
    index = f"clients-{name}-{kind}"
    cluster.must("PUT", f"/{index}", {"mappings": {"dynamic_templates": [{"it": {"match": "field", **condition, "mapping": {"type": kind}}}]}})
    cluster.must("PUT", f"/{index}/_doc/1", {"field": VALUES[kind]})
    return cluster.must("GET", f"/{index}/_mapping")[index]["mappings"]["properties"]["field"]["type"]


def body(cluster):
    assert all(mapped(cluster, "control", kind, {}) == kind for kind in VALUES), "the control failed"
    wrong = {kind: found for kind in VALUES if (found := mapped(cluster, "shop", kind, {"match_mapping_type": "object"})) != kind}
    return wrong and f"the template's type, and the one that was mapped: {wrong}"


Cluster(12230, "--memory", "1G").attack(body)
