#!/usr/bin/env python3
"""In `._2gram`, a text misses a phrase of its very words if it was indexed with synonyms of several words.

Promised (38): phrases match as in OpenSearch, which finds each of these. bb576157 finds the first.
Cause: where words share a position, the shingles and their positions were not Lucene's (crates/source/src/analyzer/search_box.rs).
Control (CONTROL=1): each synonym is one word.
"""
from rig import *

RULES = ["ny, nyc", "tv, telly"] if os.environ.get("CONTROL") else ["ny, new york, big apple city", "tv, television set"]
# The type of the synonyms' filter, the analyzer's filters, the search analyzer, the text and the phrase.
CASES = [
    ("synonym_graph", ["same"], "standard", "tv television set", "tv television set"),
    ("synonym_graph", ["same"], "standard", "tv big apple city", "tv big apple city"),
    ("synonym", ["stop", "same"], "own", "ny red of oak", "ny red"),
]


def body(c):
    wrong = []
    for n, (kind, filters, searching, text, phrase) in enumerate(CASES):
        analysis = {"analyzer": {"own": {"tokenizer": "standard", "filter": filters}}, "filter": {"same": {"type": kind, "synonyms": RULES}}}
        box = {"type": "search_as_you_type", "analyzer": "own", "search_analyzer": searching}
        c.must("PUT", f"/shop-{n}", {"settings": {"analysis": analysis}, "mappings": {"properties": {"box": box}}})
        c.must("PUT", f"/shop-{n}/_doc/1", {"box": text})
        if c.must("POST", f"/shop-{n}/_count", {"query": {"match_phrase": {"box._2gram": phrase}}})["count"] != 1:
            wrong.append(f'with {kind}, "{phrase}" misses "{text}"')
    return "; ".join(wrong)


Cluster(12400, "--memory", "1G").attack(body)
