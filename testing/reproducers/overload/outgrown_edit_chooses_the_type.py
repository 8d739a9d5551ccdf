#!/usr/bin/env python3
"""A patch of an outgrown document gets a 400 for its cost, and still maps its new field.

Promised (docs/api.md): a field gets its type from the first document that is stored with it.
Cause: a gateway does not price an outgrown document, so its second try maps the fields unchecked (crates/gateway/src/write/turn.rs).
Control: too_costly_document_chooses_the_type.py.
"""
from rig import *


def body(c):
    mapping = lambda views: {"properties": {"text": {"type": "text", "fields": {f"v{n}": {"type": "text"} for n in range(views)}}}}
    c.must("PUT", "/shop", {"mappings": mapping(0)})
    c.must("PUT", "/shop/_doc/1", {"text": " ".join(f"w{n}" for n in range(30_000))})
    c.must("PUT", "/shop/_mapping", mapping(200))
    status, answer = c.ask("POST", "/shop/_update/1?timeout=1m", {"doc": {"weight": 2}})
    assert status == 400, answer
    return "weight" in c.must("GET", "/shop/_mapping")["shop"]["mappings"]["properties"] and "the refused patch has mapped [weight]"


Cluster(26010, "--memory", "2G").attack(body)
