#!/usr/bin/env python3
"""With no fault and one clock, a fresh search finds an offer running that had ended before the search was sent.

Promised (41): "`now` is the gateway's clock when a search begins". `de33e19` keeps that.
Cause: `will_do` in `gateway/read/clock.rs` takes an epoch's time that is up to 150 ms old, if nothing was written for 6 s.
Control: the same search with the date written out.
"""
from rig import *

SLACK_MS = 20


def body(c):
    def ended_for(date, asked):
        answer = c.must("POST", "/offers/_search", {"query": {"range": {"ends": {"gt": date}}}, "sort": "ends", "size": 1})
        return asked - answer["hits"]["hits"][0]["sort"][0]

    c.must("PUT", "/offers?timeout=30s", {"mappings": {"properties": {"ends": {"type": "date"}}}})
    first = int(time.time() * 1000)
    c.must("POST", "/offers/_bulk?timeout=30s", [line for n in range(6000) for line in ({"index": {}}, {"ends": first + 10 * n})])
    time.sleep(10)
    ended = []
    for _ in range(100):
        asked = int(time.time() * 1000)
        ended.append(ended_for("now", asked))
        assert ended_for(asked, asked) < 0, "the control failed"
        time.sleep(0.03)
    if late := [ms for ms in ended if ms > SLACK_MS]:
        return f"{len(late)} of 100 searches found an offer running that had ended before they were sent, by up to {max(late)} ms"


Cluster(24440, "--memory", "1G").attack(body)
