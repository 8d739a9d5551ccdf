#!/usr/bin/env python3
"""A key whose filter has a script of vectors gets a 400 for every read, even a get, once the index has over 100,000 documents. It used to work.

Promised (214; docs/security.md): what worked keeps working, and "No count of terms or candidates refuses its search".
Trigger: the index grows. The script fails for no document, and the key's own query has one match.
Cause: `filters_for` (gateway/read/sight.rs) now calls `without_vectors` for the whole index, which has a limit of 100,000 scores.
The 400 also tells the key how many documents there are, though all but one are hidden from it.
Control: the same reads at 90,000 documents.
"""
from flags_and_keys import *


def body(c):
    def add(ids):
        for first in ids[::10_000]:
            c.must("POST", "/shop/_bulk?timeout=60s", [it for n in range(first, first + 10_000) for it in ({"index": {"_id": n}}, {"cost": n, "look": [int(n == 5), 1]})])

    def reads():
        return [c.ask("GET", "/shop/_doc/5", key="ann")[0], c.ask("POST", "/shop/_search", {"query": {"term": {"cost": 5}}}, key="ann")[0]]

    c.must("PUT", "/shop", {"mappings": {"properties": {"cost": {"type": "integer"}, "look": {"type": "knn_vector", "dimension": 2}}}})
    c.add_key("ann", filter={"script_score": {"query": {"exists": {"field": "look"}}, "script": "doc['look'].value[0]", "min_score": 0.5}})
    add(range(90_000))
    assert reads() == [200, 200], "the control failed"
    add(range(90_000, 110_000))
    return (statuses := reads()) != [200, 200] and f"a get and a search for one document get {statuses}"


Keyed(13320, "--memory", "1G").attack(body)
