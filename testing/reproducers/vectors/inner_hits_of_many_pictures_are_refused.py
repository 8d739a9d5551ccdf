#!/usr/bin/env python3
"""The `inner_hits` of a listing that has the 1,024 vectors that it may, or a long text, get a 400 for want of memory.

Promised (docs/vectors.md): a document has up to 1,024 vectors in a field, and `inner_hits` shows the nearest.
Cause: `write` (api/search/inner_hits.rs) charged for each byte of a vector, and of a text outside the objects, as if it were a word of theirs.
Control: the same search without `inner_hits` is answered.
"""
from vectors_common import *


def body(c):
    c.must("PUT", "/shop", {"mappings": {"dynamic": False, "properties": {"pictures": {"type": "nested", "properties": {"look": VECTOR | {"dimension": 384}}}}}})
    c.must("PUT", "/shop/_doc/1?timeout=30s", {"manual": "oak " * 750_000, "pictures": [{"look": [n + 0.123] * 384} for n in range(1024)]})
    nested = {"path": "pictures", "query": knn("pictures.look", [7] * 384)}
    assert list(hits(c, {"nested": nested}, _source=False)) == ["1"], "the control failed"
    status, answer = c.ask("POST", "/shop/_search?timeout=30s", {"_source": False, "query": {"nested": nested | {"inner_hits": {"_source": False}}}})
    if status != 200:
        return f"{status}: {answer['error']['reason']}"
    shown = answer["hits"]["hits"][0]["inner_hits"]["pictures"]["hits"]["hits"][0]["_nested"]["offset"]
    return shown != 7 and f"it shows picture {shown}"


Cluster(13530, "--memory", "1G").attack(body)
