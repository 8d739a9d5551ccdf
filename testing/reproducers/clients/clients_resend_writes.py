#!/usr/bin/env python3
"""OpenSearch's clients, with their defaults, apply a write twice and report one success.

Promised: docs/switching.md: "Your application keeps its client and its requests." docs/api.md: "OpenSearch's clients work with it".
Cause: a write that outlasts the default 5 s gets a 504. opensearch-py and the JavaScript client send any
request again after a 502, 503 or 504, at once, up to three times, without a key and without telling the application.
Trigger: two of six nodes, neither of them a coordinator, are paused for 7 s. Control: the same pause for 3 s.

It uses opensearch-py if that is installed, and otherwise does as its transport does.
"""
import threading
from rig import *

WRITERS, BATCH = 8, 50


def bulk_of(c):
    try:
        from opensearchpy import OpenSearch, helpers
    except ImportError:
        def bulk(index):
            for _ in range(4):
                status, answer = c.ask("POST", f"/{index}/_bulk", [{"index": {}}, {"n": 1}] * BATCH)
                if status not in (0, 502, 503, 504):
                    break
            return status == 200 and not answer["errors"]
        return bulk
    say("with opensearch-py")
    client = OpenSearch(c.nodes()["a1"]["url"])

    def bulk(index):
        try:
            return helpers.bulk(client, [{"_index": index, "n": 1}] * BATCH)[0] == BATCH
        except Exception:
            return False
    return bulk


def surplus(c, bulk, index, pause):
    """How many more documents there are than were ever given to the client, whether it reported success or not."""
    c.must("PUT", f"/{index}?timeout=30s", {"mappings": {"properties": {"n": {"type": "long"}}}})
    outcomes, is_paused = [], threading.Event()

    def write():
        for _ in range(2000):
            if is_paused.is_set():
                break
            outcomes.append(bulk(index))

    writers = [threading.Thread(target=write) for _ in range(WRITERS)]
    [it.start() for it in writers]
    time.sleep(0.7)
    [c.signal(name, signal.SIGSTOP) for name in ("b2", "c2")]
    is_paused.set()
    time.sleep(pause)
    [c.signal(name, signal.SIGCONT) for name in ("b2", "c2")]
    [it.join() for it in writers]
    assert until(c.takes_writes, 30) and until(c.is_green, 30)
    count = c.must("GET", f"/{index}/_count")["count"]
    say(f"a pause of {pause} s: {BATCH * len(outcomes)} documents given, {BATCH * sum(outcomes)} reported written, {count} in the index")
    return count - BATCH * len(outcomes)


def body(c):
    assert until(c.takes_writes, 30)
    bulk = bulk_of(c)
    assert surplus(c, bulk, "control", 3) == 0, "the control failed"
    for attempt in range(3):
        if (extra := surplus(c, bulk, f"clicks{attempt}", 7)) > 0:
            return f"{extra} documents were written twice"


Cluster(22100, "--nodes", "6", "--memory", "1G").attack(body)
