#!/usr/bin/env python3
"""A dynamic template for all fields is accepted, and then every document that brings an object gets a 400.

What happens: `{"match": "*", "mapping": {"copy_to": "all"}}` is a usual way to a catch-all field. It fits objects too, and the write fails
with "parameter [copy_to] on field [seller] of type [object] is not supported". So it does with `index`, `store`, `doc_values`,
`ignore_malformed` and `fields`. OpenSearch 3.9 maps a plain object, and applies the template to the values inside. Shippers drop a 400.

Promised (105; docs/api.md): "A field that the mapping lacks is added as OpenSearch would add it".

Cause: `Templates::definition` in crates/source/src/templates.rs fills in the type `object`, and keeps the options that are for values.

Control: the same template, with the object mapped beforehand.
"""
from rig import *

TEMPLATES = {
    "copy_to": {"copy_to": "all"},
    "index": {"index": False},
    "store": {"store": True},
    "ignore_malformed": {"ignore_malformed": True},
    "doc_values": {"type": "{dynamic_type}", "doc_values": False},
    "fields": {"type": "{dynamic_type}", "fields": {"raw": {"type": "keyword"}}},
}


def status(cluster, index, mapping, known):
    properties = {"all": {"type": "text"}, **known}
    cluster.must("PUT", f"/clients-{index}", {"mappings": {"properties": properties, "dynamic_templates": [{"all": {"match": "*", "mapping": mapping}}]}})
    return cluster.ask("PUT", f"/clients-{index}/_doc/1", {"seller": {"id": 5}})[0]


def body(cluster):
    for name, mapping in TEMPLATES.items():
        assert status(cluster, f"control-{name}", mapping, {"seller": {"type": "object"}}) == 201, "the control failed"
    refused = [name for name, mapping in TEMPLATES.items() if status(cluster, name, mapping, {}) != 201]
    return refused and f"a document with an object was refused under templates with {refused}"


Cluster(12220, "--memory", "1G").attack(body)
