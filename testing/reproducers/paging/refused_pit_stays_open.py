#!/usr/bin/env python3
"""A point in time whose opening got a 503 at its timeout is opened all the same. Nobody has its id, and it lasts for its `keep_alive`.

Promised (71, api.md): a 503 means not applied, and a request's work stops at its timeout. Each retry takes another of the 300.
Cause: `Gateway::open_pin` stops waiting for its proposal. Only `open_scroll_pin` waits on, and closes what comes of it.
Control: those that were opened in time can be closed, and are then not listed.
"""
from rig import *


def body(c):
    def pits():
        return c.must("GET", "/_search/point_in_time/_all?timeout=30s")["pits"]

    def attempt(timeout):
        status, answer = c.ask("POST", f"/shop/_search/point_in_time?keep_alive=24h&timeout={timeout}")
        if status == 200:
            c.must("DELETE", "/_search/point_in_time?timeout=30s", {"pit_id": [answer["pit_id"]]})
        return status

    c.must("PUT", "/shop/_doc/1?timeout=60s", {"n": 1})
    assert attempt("30s") == 200 and not pits(), "the control failed"
    statuses = [attempt(f"{millis}ms") for millis in (1, 2, 3, 5, 8, 13, 21, 34, 55, 89) * 3]
    time.sleep(3)
    if not until(lambda: not pits(), 15, 1):
        return f"{statuses.count(503)} openings got a 503 and {statuses.count(500)} a 500, and {len(pits())} points in time stay open for a day"


Cluster(25700, "--memory", "1G").attack(body)
