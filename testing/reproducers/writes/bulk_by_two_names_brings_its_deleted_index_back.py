#!/usr/bin/env python3
"""An index is deleted after the first instalments of a bulk have written to it by an alias. The later items, which give its own name, make it again with no mapping.

Promised (PROMISES.md 330; CHANGELOG.md: "no longer brings a deleted index back"): the remaining items for it get a 404, and the index is not made again.
Trigger: one bulk reaches one index by two names, as with an alias for each seller. It is another route to W5, and is open to costly bulks of a few MB now too.
Cause: `Aims` (gateway/src/write/instalments/aims.rs) goes by the name that an item gives. `take_note` knows the index's own name, but does not bind that one, nor its other aliases.
Control: all items by the alias, and all by the index's name.
"""
import random
from concurrent.futures import ThreadPoolExecutor

from record_common import *
from rig import *

COUNT = 240
WORDS = ["".join(random.choices("abcdefghilmnoprstu", k=random.randint(3, 9))) for _ in range(5000)]


def left_after(c, first, later):
    c.must("DELETE", "/*")
    c.must("PUT", "/shop?timeout=30s", {"aliases": {"anns": {}, "bobs": {}}, "mappings": {"properties": {"text": {"type": "search_as_you_type"}}}})
    bulk = "".join(line({"index": {"_index": first if n < 200 else later, "_id": str(n)}}) + line({"text": " ".join(random.choices(WORDS, k=1700))}) for n in range(COUNT))
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(c.ask, "POST", "/_bulk?timeout=60s", bulk)
        assert until(lambda: count(c, "shop"), 30, 0.01)
        c.must("DELETE", "/shop?timeout=30s")
        assert answer.result()[0] == 200
    left = {it["index"]: it["docs.count"] for it in c.must("GET", "/_cat/indices?format=json")}
    say(first, later, left)
    return left


def body(c):
    assert not left_after(c, "anns", "anns") and not left_after(c, "shop", "shop")
    left = left_after(c, "anns", "shop") | left_after(c, "anns", "bobs")
    return left and f"after the deletion, these indexes have so many documents: {left}"


Cluster(10000, "--nodes", "3", "--memory", "2G").attack(body)
