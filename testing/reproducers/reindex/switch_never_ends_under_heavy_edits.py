#!/usr/bin/env python3
"""A reindex with a switch never ends while clients edit its source as fast as the cluster lets them.

Promised: a mapping can be changed while sellers edit (docs/following-changes.md), and every task ends.
Cause: following an edit costs as much as the edit and comes before the scan, and nothing slowed the edits (crates/jobs/src/live).
Control: WRITERS=0.
"""
import collections, itertools, random, threading
from rig import *

DOCS, WRITERS, BULK, WORDS, LIMIT = (
    int(os.environ.get(k, v)) for k, v in (("DOCS", 20_000), ("WRITERS", 24), ("BULK", 100), ("WORDS", 300), ("LIMIT", 180))
)


def body(c):
    assert until(c.takes_writes, 30)
    c.must("PUT", "/shop-1", {"mappings": {"dynamic": False, "properties": {"n": {"type": "long"}}}, "aliases": {"shop": {}}})
    text = lambda: " ".join(f"w{random.randrange(50_000)}" for _ in range(WORDS))
    for first in range(0, DOCS, 500):
        c.must("POST", "/shop/_bulk?timeout=1m", [it for n in range(first, first + 500) for it in ({"index": {"_id": n}}, {"text": text()})])
    is_done, statuses, longest = threading.Event(), collections.Counter(), [0]

    def edit(via):
        while not is_done.is_set():
            lines = [it for _ in range(BULK) for it in ({"update": {"_id": random.randrange(DOCS // 2)}}, {"doc": {"n": random.getrandbits(40)}})]
            began = time.time()
            statuses[c.ask("POST", "/shop/_bulk?filter_path=errors", lines, via=via)[0]] += 1
            longest[0] = max(longest[0], time.time() - began)

    writers = [threading.Thread(target=edit, args=(via,), daemon=True) for via in itertools.islice(itertools.cycle(c.nodes()), WRITERS)]
    [writer.start() for writer in writers]
    dest = {"index": "shop-2", "mappings": {"properties": {"text": {"type": "text"}}}}
    task = c.must("POST", "/_reindex/_switch?wait_for_completion=false", {"source": {"index": "shop"}, "dest": dest})["task"]

    def end():
        status, answer = c.ask("GET", f"/_tasks/{task}")
        say(answer["task"]["status"] if status == 200 else status, dict(statuses))
        return status == 200 and answer["completed"] and answer

    ended = until(end, LIMIT, 10)
    is_done.set(), [writer.join() for writer in writers]
    say(f"the bulks got {dict(statuses)}, after {longest[0]:.1f} s at most")
    if not (ended and ended.get("response", {}).get("switched")):
        return f"after {LIMIT} s the task has not switched: {ended}"


Cluster(26010, "--memory", "2G").attack(body)
