#!/usr/bin/env python3
"""While old indexes are deleted one after another, the continuous backup saves nothing of any index. It shows no error, and counts no failure.

Forty indexes are written to, the store takes 40 ms for an upload, and a housekeeping job deletes one idle index a second. The stall
lasts for as long as that job does. A cluster that is lost then loses all of that time, and after ten minutes the backup has a gap.
Promised (189, 266; docs/snapshots.md): every change is saved once a second, and `_continuous` says what is wrong.
Cause: `save_changes` in crates/snapshots/src/continuous.rs reads each index at a fresh epoch. One that has been deleted since the step
began, and has no changes, gives `ChangesGone`. That becomes a 503, which is waited out in silence, and the whole segment is begun again.
Control: the same writes without the deletions.
"""
from backed_cluster import *


def longest_stall(c, seconds, deletes):
    began = moved = time.time()
    saved, longest, deleted = 0, 0, 0
    while time.time() < began + seconds:
        c.must("POST", "/_bulk?timeout=30s", [line for n in range(40) for line in ({"index": {"_index": f"live-{n}", "_id": "1"}}, {"n": 1})])
        if deletes and deleted < time.time() - began:
            c.must("DELETE", f"/old-{deleted}")
            deleted += 1
        if (epoch := c.continuous("vault")["covered"][-1]["to_epoch"]) > saved:
            saved, moved = epoch, time.time()
        longest = max(longest, time.time() - moved)
        time.sleep(0.2)
    return longest


def body(c):
    for index in [f"live-{n}" for n in range(40)] + [f"old-{n}" for n in range(45)]:
        c.load(index, {"1": {"n": 1}})
    c.repository("vault", "s3", continuous=True)
    assert c.covers("vault", seconds=60)
    c.store.hook = lambda method, _: time.sleep(0.04 if method == "PUT" else 0)
    control = longest_stall(c, 20, False)
    assert control < 10, "the control failed"
    stall = longest_stall(c, 40, True)
    say(f"the longest stall was {control:.1f} s without deletions, and {stall:.1f} s with them")
    return stall > 20 and f"nothing was saved for {stall:.0f} s, with the error {c.continuous('vault')['error']} and {c.failures():.0f} failures"


Backed(13000).attack(body)
