#!/usr/bin/env python3
"""Searches of all fields with a `search_as_you_type`, and phrases and prefixes with synonyms, score otherwise than in OpenSearch.

Promised (38): scores are OpenSearch's. Its answers are those that `testing/differential/catalogue.py --record` has kept.
Cause: there was no `._index_prefix`, no phrase was answered by the shingles, and a graph was cut into other phrases than Lucene's.
Control: a `match` in a plain text.
"""
import json
import math
from pathlib import Path

from rig import Cluster

RECORD = Path(__file__).resolve().parents[3] / "crates/epochal/tests/api/recorded/catalogue.ndjson"


def body(c):
    wrong, total = [], 0
    for number, case in enumerate(map(json.loads, RECORD.read_text().splitlines())):
        c.must("PUT", f"/shop-{number}", case["definition"])
        c.must("POST", f"/shop-{number}/_bulk", [line for key, it in case["products"].items() for line in ({"index": {"_id": key}}, it)])
        for query, expected in case["searches"]:
            hits = c.must("POST", f"/shop-{number}/_search", {"query": query, "size": 100})["hits"]["hits"]
            agrees = len(hits) == len(expected) and all(math.isclose(it["_score"], expected.get(it["_id"], -1), rel_tol=1e-4) for it in hits)
            assert agrees or case["name"] != "plain" or "title" not in query.get("match", {}), "the control failed"
            wrong += [] if agrees else [query]
            total += 1
    return wrong and f"{len(wrong)} of {total} searches differ, such as {json.dumps(wrong[0])}"


Cluster(14000, "--memory", "1G").attack(body)
