#!/usr/bin/env python3
"""Frequent changes of a mapping's rules keep a large bulk out for as long as they go on.

What happens: one client replaces an index's dynamic templates again and again. Another's bulk to it gets a 504 or a 503.

Cause: each change turns away the batches that were aimed before it, and a large one takes longer to come again than the rules last.
"""
import itertools, threading

from rig import *


def body(cluster):
    cluster.must("PUT", "/shop")
    done, statuses = threading.Event(), []

    def change():
        for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            rules = {"dynamic_templates": [{f"rule{number}": {"match": "none", "mapping": {"type": "keyword"}}}]}
            statuses.append(cluster.ask("PUT", "/shop/_mapping?timeout=60s", rules, via="b1")[0])

    changers = [threading.Thread(target=change) for _ in range(2)]
    for changer in changers:
        changer.start()
    try:
        for number in range(3):
            lines = [line for n in range(20_000) for line in ({"index": {}}, {f"title{number}": f"oak table {n} " * 10})]
            status, _ = cluster.ask("POST", "/shop/_bulk?timeout=30s", lines)
            say(f"the bulk got {status}, after {len(statuses)} changes")
            if status != 200:
                return "the bulk was kept out"
    finally:
        done.set()
        for changer in changers:
            changer.join()
    return set(statuses) != {200} and f"the changes got {set(statuses)}"


Cluster(17190, "--memory", "2G").attack(body)
