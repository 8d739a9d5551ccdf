#!/usr/bin/env python3
"""In `._3gram`, a phrase prefix that ends in two stop words misses a text's last word if the text has that word earlier too.

Promised (38): phrases match as in OpenSearch, which finds it.
Cause: no term says that a word is the last, so it counts as that only if no pair begins with it (crates/dsl/src/query/text.rs).
Control: a text that has the word only at its end.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop", {"mappings": {"properties": {"box": {"type": "search_as_you_type", "analyzer": "stop"}}}})

    def finds(text):
        c.must("PUT", "/shop/_doc/1", {"box": text})
        return c.must("POST", "/shop/_count", {"query": {"match_phrase_prefix": {"box._3gram": "oak of the"}}})["count"] == 1

    assert finds("red table oak"), "the control failed"
    return not finds("oak table oak") and "the last word is not found"


Cluster(14000, "--memory", "1G").attack(body)
