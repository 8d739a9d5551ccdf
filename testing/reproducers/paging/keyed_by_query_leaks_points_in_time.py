#!/usr/bin/env python3
"""Attempts at a keyed request by a query that time out leave pins open for 10 min 45 s, even after the request has ended.

One client that retries as it is told to, one request at a time, so takes all 300. Then nobody can open a point in time or
a scroll, or write by a query, and old versions are kept for nothing.
Promised: requests succeed (65), and a request by a query "holds a point in time while it runs" (api.md).
Cause: `Job::run` in `http/write/by_query/run.rs` closes no pin if it has a key and fails, though no bookmark names that
pin. Nor does a copy that finds `Stage::Ended` know the pin, if its closing timed out.
Control: the same requests with time enough. Pins that expire within 70 s, as they do without a key, pass.
"""
from rig import *

REQUESTS = 40


def body(c):
    def pins():
        return c.must("GET", "/_search/point_in_time/_all")["pits"]

    def see_through(key, millis):
        """It gives each retry a little more time."""
        while c.ask("POST", f"/shop/_update_by_query?timeout={millis}ms", headers={"Idempotency-Key": key})[0] != 200:
            millis += 1 + millis // 10
            assert millis < 60_000

    c.must("POST", "/shop/_bulk?timeout=30s", [line for n in range(20) for line in ({"index": {}}, {"n": n})])
    for number in range(REQUESTS):
        see_through(f"patient-{number}", 30_000)
    assert not pins(), "the control failed"
    for number in range(REQUESTS):
        see_through(f"hasty-{number}", 2)
        if len(pins()) > 250:
            break
    say(f"{number + 1} requests have ended with a 200, and left {len(pins())} points in time")
    if not until(lambda: not pins(), 70, 2):
        return f"70 s later {len(pins())} are still open, with a keep_alive of {pins()[0]['keep_alive'] // 1000} s"


Cluster(24500, "--memory", "1G").attack(body)
