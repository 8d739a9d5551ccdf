#!/usr/bin/env python3
"""A client that gives up on the first page of a scroll leaves its point in time open for all of its `scroll`, and nobody has the id.

Each retry leaves another of the cluster's 300.
Promised (119): docs/overload.md: "A search is cancelled when its client closes the connection".
Cause: hyper drops the request. `Scroll::begin` and `Gateway::open_clients_pin` close their pin after an error or a timeout,
but not when they are dropped.
Trigger: a slow search, whose client waits for half of its time. Control: the same wait as the request's own `timeout`.
"""
from rig import *

SLOW = "long sum = 0; for (int i = 0; i < 100; i++) { sum += i * doc['n'].value } return sum >= 0"
SEARCH = {"query": {"script": {"script": SLOW}}}


def body(c):
    def pits():
        return c.must("GET", "/_search/point_in_time/_all?timeout=30s")["pits"]

    c.must("POST", "/shop/_bulk?timeout=60s", [line for n in range(40000) for line in ({"index": {}}, {"n": n})])
    page = c.must("POST", "/shop/_search?scroll=1h&timeout=60s", SEARCH)
    c.must("DELETE", "/_search/scroll?timeout=30s", {"scroll_id": page["_scroll_id"]})
    millis = min(page["took"] // 2, 300)
    for _ in range(10):
        status, page = c.ask("POST", f"/shop/_search?scroll=1h&timeout={millis}ms", SEARCH)
        if status == 200:
            c.must("DELETE", "/_search/scroll?timeout=30s", {"scroll_id": page["_scroll_id"]})
    assert until(lambda: not pits(), 10), "the control failed"
    gave_up = 0
    for _ in range(10):
        status, page = c.ask("POST", "/shop/_search?scroll=1h", SEARCH, timeout=millis / 1000)
        gave_up += status == 0
        if status == 200:
            c.must("DELETE", "/_search/scroll?timeout=30s", {"scroll_id": page["_scroll_id"]})
    assert gave_up >= 5, "the search was too quick"
    # An answer may cross the closing of its connection.
    if not until(lambda: len(pits()) <= 2, 15, 1):
        return f"{gave_up} clients gave up after {millis} ms, and {len(pits())} points in time stay open for an hour"


Cluster(13040, "--memory", "1G").attack(body)
