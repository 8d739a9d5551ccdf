#!/usr/bin/env python3
"""A keyed bulk of over 10 MB is retried while gateways die and its time runs out, and some of its items are applied twice, or never.

Promised (docs/api/epochs.md): each instalment is applied once, every copy gets the same result, and another body gets a 422.
This guards a feature, and has shown no bug. Before version 10 it fails for want of the `Warning`.
Control: a bulk of under 10 MB has one epoch, and may be `atomic`.
"""
import random
from concurrent.futures import ThreadPoolExecutor

from rig import *

IDS, ITEMS, ROUNDS = 30_000, 45_000, 4
NODES = ["a1", "b1", "c1"]


def bulk(round, items=ITEMS):
    """A third of its items add to a count again, and a tenth have no id."""
    add = json.dumps({"script": "ctx._source.n += 1", "upsert": {"n": 1, "padding": "x" * 200}})
    item = lambda at: f'{{"update":{{"_id":"{round}-{at % IDS}"}}}}\n{add}\n' if at % 10 else '{"index":{}}\n{"n":1}\n'
    return "".join(map(item, range(items)))


def body(c):
    c.must("PUT", "/stock?timeout=30s", {"mappings": {"dynamic": False, "properties": {"n": {"type": "long"}}}})
    small = c.must("POST", "/stock/_bulk?atomic=true&timeout=30s", bulk("small", 5000))
    assert len({next(iter(item.values()))["_epoch"] for item in small["items"]}) == 1 and "epoch" not in small
    assert c.ask("POST", "/stock/_bulk?atomic=true", bulk("large"))[0] == 413
    unknown = []

    def insist(round, dice):
        for attempt in range(60):
            path = f"/stock/_bulk?timeout={int(300 * 1.3 ** attempt)}ms"
            status, answer = c.ask("POST", path, bulk(round), via=dice.choice(NODES), headers={"Idempotency-Key": f"k{round}"})
            if status not in (0, 429, 503, 504):
                return status, answer["items"] if status == 200 else answer
            unknown.append(status)

    for round in range(ROUNDS):
        with ThreadPoolExecutor() as pool:
            copies = [pool.submit(insist, round, random.Random(2 * round + it)) for it in range(2)]
            until(lambda round=round: c.ask("GET", f"/stock/_doc/{round}-1")[0] == 200, 60, 0.01)
            c.kill(NODES[round % 3]), c.start(NODES[round % 3])
        (status, items), other = (it.result() for it in copies)
        if status != 200 or other != (status, items) or any("error" in next(iter(item.values())) for item in items):
            return f"the copies of bulk {round} got {status} and {other[0]}, with other results or errors"
        assert until(c.is_green, 60)
        if (status := c.ask("POST", "/stock/_bulk?timeout=30s", bulk("other"), headers={"Idempotency-Key": f"k{round}"})[0]) != 422:
            return f"another body under the same key got a {status}"
    say(f"the attempts without a result got {sorted(unknown)}")
    total = c.must("POST", "/stock/_search", {"size": 0, "aggs": {"n": {"sum": {"field": "n"}}}})["aggregations"]["n"]["value"]
    if total != 5000 + ROUNDS * ITEMS:
        return f"{total:.0f} items were applied, of {5000 + ROUNDS * ITEMS}"
    link = c.connect()
    link.request("POST", "/stock/_bulk?timeout=60s&filter_path=errors", bulk("last"), {"Content-Type": "application/json"})
    return "instalments" not in link.getresponse().getheader("Warning", "") and "the answer has no Warning"


Cluster(19600, "--nodes", "3").attack(body)
