#!/usr/bin/env python3
"""A scroll whose `min_epoch` has yet to come gets a 400 about a point in time that the client never named.

Promised (29, contract): the answer is at or above `min_epoch`, or a 503 at the timeout.
Cause: `Scroll::open` in `http/search/scroll.rs` pins with `min_epoch: None`. `pins::open` waits for it first.
Control: a plain search and the opening of a point in time wait.
"""
from rig import *


def body(c):
    def status(path):
        return c.ask("POST", f"{path}min_epoch={c.must('GET', '/shop/_count')['epoch'] + 3}&timeout=20s")[0]

    c.must("PUT", "/shop/_doc/1?timeout=30s", {"n": 1})
    assert status("/shop/_search?") == status("/shop/_search/point_in_time?keep_alive=1m&") == 200, "the control failed"
    if (got := status("/shop/_search?scroll=1m&")) != 200:
        return f"a scroll got a {got}"


Cluster(24470, "--memory", "1G").attack(body)
