#!/usr/bin/env python3
"""In a stale answer, `now` is seconds before the search began, so an offer that has ended is still found.

Promised: "`now` is the gateway's clock when a search or a scroll begins". A stale answer may have an old snapshot, but
nothing let it have an old `now`. A 503 passes, since the minority side may always refuse.

Cause: `now` is the time at which the epoch was sealed, and for a stale answer `will_do` in `gateway/read/clock.rs` takes one
that is up to 5 s old. The control, a stale search that gives the date itself, must be answered.
"""
from rig import *

SLACK_MS = 400


def body(c):
    def running_at(date):
        return c.ask("POST", "/offers/_search?min_epoch=0&timeout=2s", {"query": {"range": {"ends": {"gt": date}}}, "sort": "ends", "size": 1})

    c.must("PUT", "/offers?timeout=30s", {"mappings": {"properties": {"ends": {"type": "date"}}}})
    first = int(time.time() * 1000)
    c.must("POST", "/offers/_bulk?timeout=30s", [line for n in range(1000) for line in ({"index": {}}, {"ends": first + 100 * n})])
    c.must("GET", "/offers/_count?timeout=30s")
    for name in ("b1", "c1"):
        c.signal(name, signal.SIGSTOP)
    stale, end = 0, time.time() + 6
    while time.time() < end:
        asked = int(time.time() * 1000)
        status, answer = running_at("now")
        if status == 200 and (ended := asked - answer["hits"]["hits"][0]["sort"][0]) > SLACK_MS:
            return f"a search with stale={answer['stale']} found an offer running that had ended {ended} ms before it was sent"
        status, answer = running_at(asked)
        stale += status == 200 and answer["stale"]
        time.sleep(0.1)
    assert stale, "the control got no stale answer"


Cluster(12540, "--memory", "1G").attack(body)
