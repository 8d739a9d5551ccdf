#!/usr/bin/env python3
"""Without a point in time, two equal searches that use `now` get different answers at one epoch.

Promised: "equal requests at one epoch get equal answers". A boost by age has `now` as its default origin, so the request
need not have the word. Nobody writes here, and an idle cluster keeps an epoch for a second.

Cause: `now` was the gateway's clock when the request arrived. An epoch had no time of day.
"""
from rig import *

SEARCH = {"query": {"function_score": {"exp": {"at": {"scale": "60s"}}}}}


def body(c):
    c.must("PUT", "/shop", {"mappings": {"properties": {"at": {"type": "date"}}}})
    c.must("PUT", "/shop/_doc/1?timeout=30s", {"at": int(time.time() * 1000) - 20_000})
    scores = {}
    for _ in range(200):
        answer = c.must("POST", "/shop/_search?timeout=30s", SEARCH)
        score = answer["hits"]["max_score"]
        if (first := scores.setdefault(answer["epoch"], score)) != score:
            return f"at epoch {answer['epoch']}, one search scored one document {first} and then {score}"
        time.sleep(0.01)


Cluster(12520, "--memory", "1G").attack(body)
