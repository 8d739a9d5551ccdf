#!/usr/bin/env python3
"""A script whose result falls as `_score` rises gives wrong scores and hits, if its query has many rare words, as typos give it.

Promised: every result is the query on the whole collection at one epoch.

What happens: a document with a common word and a rare one is scored as if it had only the common one.

Cause: crates/search/src/gateway/rare.rs also runs the search without its rare words, and keeps each document's higher score.

The control has too few rare words for that plan.
"""
from rig import *


def body(c):
    rare = [f"w{n}" for n in range(12)]
    c.must("PUT", "/shop", {"mappings": {"properties": {"title": {"type": "text"}}}})
    titles = [f"oak {word}" for word in rare + ["pine"] * 2000]
    c.must("POST", "/shop/_bulk", [line for n, title in enumerate(titles) for line in ({"index": {"_id": n}}, {"title": title})])

    def scores(query):
        return {hit["_id"]: hit["_score"] for hit in c.must("POST", "/shop/_search", {"query": query, "size": len(titles)})["hits"]["hits"]}

    wrong = []
    for case, words in (("control", rare[:2]), ("many rare words", rare)):
        query = {"match": {"title": " ".join(["oak", *words])}}
        plain, inverted = scores(query), scores({"script_score": {"query": query, "script": "1 / (1 + _score)"}})
        if off := [id for id in plain if abs(inverted.get(id, 0) - 1 / (1 + plain[id])) > 1e-4]:
            wrong.append(f"{case}: {len(off)} of {len(plain)} scores are wrong, such as {inverted.get(off[0])} for {1 / (1 + plain[off[0]]):.7}")
    return "; ".join(wrong)


Cluster(12400, "--memory", "1G").attack(body)
