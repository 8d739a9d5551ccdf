#!/usr/bin/env python3
"""A `_reindex` without an Idempotency-Key loses its own point in time if one page takes over a minute to write.

Promise (api.md, Deleting and copying by a query): it "holds a point in time while it runs", its "timeout is 10 minutes",
and "batches get smaller if their documents are too much for one epoch".
Cause: http/src/write/by_query/run.rs. The pin lasts 60 s and is renewed by each page. Between the batches of one page,
`write_page` renews it only if there is a key.
Control: the same request with a key copies everything (CONTROL=1).
"""
import random
from rig import *

DOCUMENTS = 1050


def body(c):
    r = random.Random(1)
    words = ["".join(r.choices("abcdefghijklmnopqrstuvwxyz", k=r.randint(3, 11))) for _ in range(20000)]
    c.must("PUT", "/src", {"mappings": {"properties": {"t": {"type": "text"}}}})
    for first in range(0, DOCUMENTS, 50):
        pairs = (({"index": {"_id": str(first + i)}}, {"t": " ".join(r.choices(words, k=4000))}) for i in range(50))
        c.must("POST", "/src/_bulk?timeout=60s", [line for pair in pairs for line in pair])
    analysis = {"filter": {"g": {"type": "ngram", "min_gram": 2, "max_gram": 10}},
                "analyzer": {"g": {"tokenizer": "standard", "filter": ["g"]}}}
    c.must("PUT", "/dst", {"settings": {"analysis": analysis}, "mappings": {"properties": {"t": {"type": "text", "analyzer": "g"}}}})
    headers = {"Idempotency-Key": "control"} if os.environ.get("CONTROL") else {}
    began = time.time()
    status, answer = c.ask("POST", "/_reindex", {"source": {"index": "src"}, "dest": {"index": "dst"}}, headers=headers, timeout=620)
    took, copied = time.time() - began, c.must("GET", "/dst/_count")["count"]
    say(f"{status} after {took:.0f} s, {copied} of {DOCUMENTS} copied: {str(answer)[:300]}")
    if status in (500, 504) and "point in time" in str(answer):
        return f"the reindex lost its own point in time after {took:.0f} s of its 600, with no fault"
    assert status == 200 and copied == DOCUMENTS
    assert took > 70, "its first page was too quick to tell"


Cluster(21400, "--memory", "1G").attack(body)
