#!/usr/bin/env python3
"""A minute in which S3 resets every connection failed a snapshot and a restore that were under way.

Promised (docs/snapshots.md): they try a call again for 90 seconds.
"""
from bucket import *


def fail_for_a_minute(c, method):
    """From the second such call for documents on, every one is reset for a minute."""
    began = []

    def rule(called, path):
        if called == method and "/objects/" in path:
            began.append(time.monotonic())
            return len(began) > 1 and began[-1] < began[1] + 60 and "reset"

    c.bucket.hook = rule
    return began


def attack(c):
    c.load("shop", 300)
    assert c.repository("vault")[0] == 200
    for method, task, expected in (("PUT", lambda: c.snapshot("vault/one"), "SUCCESS"), ("GET", lambda: c.restore("vault/one", "shop", "trial"), 300)):
        calls = fail_for_a_minute(c, method)
        if (outcome := task()) != expected:
            return outcome
        assert calls[-1] > calls[1] + 60


WithBucket(15540).attack(attack)
