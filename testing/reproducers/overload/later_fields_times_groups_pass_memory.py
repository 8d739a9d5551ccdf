#!/usr/bin/env python3
"""A client with a write key takes the nodes far past their `--memory`, by a document that every group gets a large row of.

Promised: docs/sizing.md: a node keeps within `--memory`. The contract: no request takes a node down.
Cause: what a document had been indexed in was allowed again "whatever the groups" (replica/src/partition/edit.rs). But a
`_reindex` counted fields that its original was never indexed in. And a document without words has a row in only one group, until
a later field or a patch gives it some.
"""
import threading
from rig import *

MEMORY = 1 << 30
CODES = {"type": "keyword", "index": False}
WORDS = " ".join(f"w{n}" for n in range(200))


def codes(count):
    return [f"{n:03}" + "x" * 30_000 for n in range(count)]


def watch(c, path, request):
    answers = []
    sender = threading.Thread(target=lambda: answers.append(c.ask("POST", path + "?timeout=40s", request)[0]), daemon=True)
    sender.start()
    peak = 0
    while sender.is_alive() and peak <= MEMORY:
        peak = max(peak, *map(c.memory, c.nodes()))
        time.sleep(0.02)
    say(f"{path} got {answers}, and a node took {peak >> 20} MB")
    return peak > MEMORY and f"a node with --memory of {MEMORY >> 20} MB took {peak >> 20} MB"


def by_a_copy(c):
    c.must("PUT", "/old", {"settings": COSTLIEST, "mappings": {"properties": {"codes": CODES, "text": {"type": "text"}}}})
    c.must("PUT", "/old/_doc/1?timeout=60s", {"codes": codes(40), "text": WORDS})
    wide = {"properties": {"codes": {**CODES, "fields": {f"f{n}": CODES for n in range(40)}}, "text": {"type": "text"}}}
    c.must("PUT", "/old/_mapping", wide)
    c.must("PUT", "/new", {"settings": COSTLIEST, "mappings": wide})
    return watch(c, "/_reindex", {"source": {"index": "old"}, "dest": {"index": "new"}})


def by_later_words(c):
    wide = {**CODES, "fields": {f"f{n}": CODES for n in range(20)}}
    c.must("PUT", "/mute", {"settings": COSTLIEST, "mappings": {"dynamic": False, "properties": {"codes": wide}}})
    c.must("PUT", "/mute/_doc/1?timeout=60s", {"codes": codes(30), "text": WORDS})
    c.must("PUT", "/mute/_mapping", {"properties": {"text": {"type": "text"}}})
    return watch(c, "/mute/_update/1", {"doc": {"n": 1}})


routes = [by_a_copy, by_later_words][int(os.environ.get("FIRST", 0)):]
Cluster(14560, "--nodes", "3", "--groups", "32", "--memory", "1G").attack(lambda c: next(filter(None, (it(c) for it in routes)), None))
