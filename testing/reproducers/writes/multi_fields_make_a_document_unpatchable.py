#!/usr/bin/env python3
"""A large document that was accepted cannot be patched once its field has gained dozens of multi-fields.

Promised: docs/overload.md: what "a wider mapping" has since added to the cost of a stored document "does not count, in an
edit or a restore".

What happens: an index takes a text of 400,000 different words. Its field is given 24 multi-fields. A patch of one number
in that document then gets a 400, "the document is too costly to index". It can still be replaced, deleted and restored.

Cause: a patch indexes the whole document by the present mapping, and an epoch let reading one cost at most twice the
limit of a new document (replica/src/partition/edit.rs).

The control is a short text in the same index.
"""
from rig import *


def body(cluster):
    cluster.must("PUT", "/shop", {"settings": COSTLIEST, "mappings": {"properties": {"text": {"type": "text"}, "stock": {"type": "integer"}}}})
    for id, words in [("large", 400_000), ("small", 100)]:
        cluster.must("PUT", f"/shop/_doc/{id}?timeout=60s", {"text": " ".join(f"w{n}" for n in range(words)), "stock": 0})
    fields = {f"f{n}": {"type": "text"} for n in range(24)}
    cluster.must("PUT", "/shop/_mapping", {"properties": {"text": {"type": "text", "fields": fields}}})
    cluster.must("POST", "/shop/_update/small?timeout=60s", {"doc": {"stock": 1}})
    status, answer = cluster.ask("POST", "/shop/_update/large?timeout=60s", {"doc": {"stock": 1}})
    assert status in (200, 400), answer
    return status == 400 and f"a patch of the document gets a 400: {answer['error']['reason']}"


Cluster(14400).attack(body)
