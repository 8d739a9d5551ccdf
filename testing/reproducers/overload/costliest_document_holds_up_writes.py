#!/usr/bin/env python3
"""The edit or the deletion of a document that was only just accepted keeps another client's write waiting for over a second.

Promised (docs/overload.md): beside any one document within the default limit, no write waits for a second.
Cause: one thread applies a document, and the limit on its cost allowed seconds of that.
For each shape, the script finds nearly the largest that is accepted. Control: the same writes beside nothing.
"""
from bystanders import *

LIMIT = 1
GRAMS = {"analyzer": {"grams": {"tokenizer": "standard", "filter": ["grams"]}}, "filter": {"grams": {"type": "ngram", "min_gram": 3, "max_gram": 4}}}
word = lambda number: f"{number * 2654435761 % 2**32:x}"
SHAPES = {
    "words": ({"type": "text"}, lambda size: " ".join(map(word, range(size)))),
    "prose": ({"type": "text", "analyzer": "english"}, lambda size: " ".join(word(number % 5000) for number in range(size))),
    "grams": ({"type": "text", "analyzer": "grams"}, lambda size: " ".join(map(word, range(size)))),
    "keywords": ({"type": "keyword"}, lambda size: list(map(word, range(size)))),
    "numbers": ({"type": "long"}, lambda size: list(range(size))),
    "bytes": ({"type": "binary"}, lambda size: "QUJDQUJD" * size),
}


def attack(c):
    with writer(c) as writes:
        time.sleep(1)
    assert writes.longest < LIMIT and not writes.failures, "the control failed"
    slow = []
    for name, (field, make) in SHAPES.items():
        c.must("PUT", f"/{name}?timeout=60s", {"settings": {"analysis": GRAMS}, "mappings": {"properties": {"v": field, "n": {"type": "long"}}}})
        size = 2_000_000
        while (status := c.ask("PUT", f"/{name}/_doc/1?timeout=60s", {"v": make(size), "n": 0})[0]) != 201:
            assert status in (400, 413, 429), status
            size = size if status == 429 else size * 3 // 4
        for verb, path, body in [("POST", "_update", {"doc": {"n": 1}}), ("DELETE", "_doc", None)]:
            with writer(c) as writes:
                c.must(verb, f"/{name}/{path}/1?timeout=60s", body)
            say(f"beside a {verb} of {size} {name}: {writes}")
            slow += [f"{writes.longest:.1f} s beside a {verb} of {name}"] * (writes.longest > LIMIT or bool(writes.failures))
    return "; ".join(slow)


use_few_cores(4)
Guarded(19560, memory="8G", kill_mb=8192).attack(attack)
