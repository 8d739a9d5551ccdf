#!/usr/bin/env python3
"""A call to S3 is tried again for about two seconds and not for twenty. So a few seconds of 503 SlowDown fail a snapshot, and
make a restore delete all that it has loaded.

Promised (273; docs/snapshots.md): "A call to S3 is tried again for 20 seconds".
Cause: `MAX_RETRIES` is 7 in crates/snapshots/src/settings.rs, and the library stops at whichever limit comes first. Its first pause
is 0.1 s, and each next one is drawn between 0.1 s and twice the last.
Control: the store refuses calls for 0.3 s in place of 10 s.
"""
from backed_cluster import *

DOCUMENTS = {str(n): {"title": f"oak table {n}"} for n in range(200)}


def throttle(c, seconds, wanted):
    """From the second call of some method for an object on. Gives the times of the refusals of that call."""
    keys, times = [], []

    def hook(method, key):
        if method == wanted and "/objects/" in key:
            keys.append(key)
        if len(keys) >= 2 and (not times or time.time() < times[0] + seconds):
            key == keys[1] and times.append(time.time())
            return 503, "SlowDown"

    c.store.hook = hook
    return times


def trial(c, name, seconds):
    wrong = []
    for method, what, work in (("PUT", "snapshot", lambda: c.snapshot("vault", name)), ("GET", "restore", lambda: c.restore("vault/first", "shop", name))):
        times = throttle(c, seconds, method)
        status, answer = work()
        assert times, "the fault was not reached"
        if status != 200:
            wrong.append(f"the {what} failed after {len(times)} tries in {times[-1] - times[0]:.1f} s")
    return wrong


def body(c):
    c.load("shop", DOCUMENTS)
    c.repository("vault", "s3")
    assert c.snapshot("vault", "first")[0] == 200
    assert not trial(c, "control", 0.3), "the control failed"
    return "; ".join(trial(c, "second", 10))


Backed(13000).attack(body)
