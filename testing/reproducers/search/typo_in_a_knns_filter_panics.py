#!/usr/bin/env python3
"""A `knn` whose filter has a typo makes every replica panic, again and again, until the search gets a 429 at its timeout.

Promised (331): a `knn` finds the nearest among the documents that pass its filter, which may be any query.
Cause: the typo's words were swept, though only the postings of a cell have the codes that the search is sorted by.
Trigger: the filter leaves over 1,024 vectors. Control: the same words, spelt out.
"""
from rig import *

WORDS = [f"oak{letter}" for letter in "abcdefghijklmnop"]


def body(c):
    def nearest(filter):
        status, answer = c.ask("POST", "/shop/_search?timeout=2s", {"query": {"knn": {"look": {"vector": [0, 0], "k": 3, "filter": filter}}}})
        return [hit["_id"] for hit in answer["hits"]["hits"]] if status == 200 else status

    c.must("PUT", "/shop", {"mappings": {"properties": {"title": {"type": "text"}, "look": {"type": "knn_vector", "dimension": 2}}}})
    c.must("POST", "/shop/_bulk?timeout=30s", [it for n in range(2000) for it in ({"index": {"_id": n}}, {"title": WORDS[n % 16], "look": [n, 0]})])
    assert nearest({"match": {"title": " ".join(WORDS)}}) == ["0", "1", "2"], "the control failed"
    # The first has the word list made.
    for _ in range(3):
        if (found := nearest({"match": {"title": {"query": "oakx", "fuzziness": 1}}})) != ["0", "1", "2"]:
            return f"it gave {found}"
        time.sleep(0.3)


Cluster(13600, "--memory", "1G").attack(body)
