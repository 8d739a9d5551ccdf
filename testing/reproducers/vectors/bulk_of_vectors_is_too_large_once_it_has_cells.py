#!/usr/bin/env python3
"""A bulk of small documents with a vector, which a node of 768M has taken, gets a 413 once the field has cells.

Promised (docs/vectors.md): a client need not know of the cells.
Cause: the memory for the vectors' filings was charged to the request on top of all else.
Control: the same bulk, while the index is empty.
"""
import random

from rig import *


def body(c):
    dice = random.Random(1)
    lines = [line for n in range(70_000) for line in ({"index": {"_id": n}}, {"v": [dice.randrange(100) for _ in range(16)]})]
    c.must("PUT", "/shop", {"mappings": {"properties": {"v": {"type": "knn_vector", "dimension": 16}}}})

    def send(count):
        return c.ask("POST", "/shop/_bulk?timeout=120s&filter_path=errors", lines[:2 * count], timeout=130)

    count = next(count for count in range(70_000, 0, -4000) if send(count)[0] == 200)
    assert count < 70_000, "no bulk was too large"
    assert until(lambda: c.must("GET", "/shop/_codebooks?timeout=30s")["fields"]["v"]["cells"], 120)
    time.sleep(3)
    status, answer = send(count)
    return (status != 200 or answer["errors"]) and f"the same {count} documents got a {status}: {answer}"


Cluster(26080, "--memory", "768M").attack(body)
