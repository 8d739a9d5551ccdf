#!/usr/bin/env python3
"""A `match_phrase_prefix` takes at most 1,024 words for its prefix, whatever its `max_expansions`, and answers with a 200.

Promises 43 and 105 (docs/api.md: the last word "stands for its first `max_expansions` words"). OpenSearch counts 2,000 and 3,000.
Cause: `Wanted::parse` in crates/dsl/src/query/text.rs takes the number from `Fuzziness`, which cuts it as Lucene does for fuzzy words alone.
Control: a `max_expansions` of 1,000.
"""
from rig import *


def body(c):
    c.must("POST", "/shop/_bulk?timeout=60s", [line for n in range(3000) for line in ({"index": {}}, {"title": f"sku a{n:04}"})])
    query = lambda most: {"query": {"match_phrase_prefix": {"title": {"query": "sku a", "max_expansions": most}}}}
    control, *found = [c.must("POST", "/shop/_count?timeout=60s", query(most))["count"] for most in (1000, 2000, 10000)]
    assert control == 1000, "the control failed"
    return found != [2000, 3000] and f"2,000 and 10,000 expansions found {found} of 3,000 listings"


Cluster(12710, "--memory", "1G").attack(body)
