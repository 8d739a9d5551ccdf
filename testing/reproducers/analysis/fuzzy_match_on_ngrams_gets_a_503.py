#!/usr/bin/env python3
"""A fuzzy `match` on a field of n-grams once got a 503 after 20 s, on busy cores. This is that case, written again from its report.

Promised (docs/overload.md): a read whose own work outlasts its timeout gets a 429 in time, and a 503 is for what is out of reach.
Each gram is within two edits of most others, so each becomes 50 terms, and those have long lists.
"""
import random, string
from rig import *


def body(c):
    random.seed(1)
    words = lambda count: " ".join("".join(random.choices(string.ascii_lowercase, k=8)) for _ in range(count))
    analysis = {"tokenizer": {"grams": {"type": "ngram", "min_gram": 2, "max_gram": 3}}, "analyzer": {"grams": {"tokenizer": "grams"}}}
    c.must("PUT", "/shop", {"settings": {"analysis": analysis}, "mappings": {"properties": {"title": {"type": "text", "analyzer": "grams"}}}})
    for _ in range(20):
        c.must("POST", "/shop/_bulk?timeout=60s", [line for _ in range(1000) for line in ({"index": {}}, {"title": words(8)})])
    for count in 1, 2, 4:
        began = time.time()
        status, answer = c.ask("POST", "/shop/_search?timeout=20s", {"query": {"match": {"title": {"query": words(count), "fuzziness": 2}}}})
        say(count, "words:", status, f"after {time.time() - began:.1f} s", "" if status == 200 else str(answer)[:200])
        if status not in (200, 400, 429):
            return f"a search of {count} words got a {status} in a sound cluster"


Cluster(20100).attack(body)
