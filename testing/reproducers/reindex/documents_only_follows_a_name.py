#!/usr/bin/env python3
"""`import --from --documents-only` goes by name, so it overwrites the documents of an index that takes that name meanwhile, and exits with 0.

Promised: docs/switching.md: "Such a copy replaces the documents that the index had when it began".
Cause: crates/epochal/src/import/copy.rs: `Loader::replacing_up_to` is given the name, and compares only epochs.
Control: the name stays with its index.
"""
from copy_brings_back_a_plain_delete import *


def body(c):
    assert until(c.takes_writes, 30)
    source = Source(c.port + 10)
    pages = [[hit(0, 1, {"price": 1})], [hit(1, 1, {"price": 1})]]

    def outcome(name, is_switched):
        c.must("PUT", f"/{name}", {})
        for id in range(2):
            c.must("PUT", f"/{name}-rebuilt/_doc/{id}", {"price": 999})
        switch = [{"remove_index": {"index": name}}, {"add": {"index": f"{name}-rebuilt", "alias": name}}]
        meanwhile = lambda: is_switched and c.must("POST", "/_aliases", {"actions": switch})
        ended = source.copy(c, name, {}, pages, meanwhile, "--documents-only")
        say(name, ended)
        return ended[0], c.must("GET", f"/{name}-rebuilt/_source/1")["price"]

    assert outcome("control", False) == (0, 999), "the control failed"
    code, price = outcome("shop", True)
    return price != 999 and f"a document of an index that was never named has been replaced, and the copy exited with {code}"


Cluster(24080, "--memory", "1G").attack(body)
