#!/usr/bin/env python3
"""If one segment of the log is missing, a restore of the last epoch answers 200 and gives the state before that segment.

Whoever brings a lost cluster back from an incomplete copy of its repository loses up to a `snapshot_interval` of saved writes, unawares.
Promised (189, 214; docs/snapshots.md): with neither an epoch nor a time "you get the last epoch that was saved", and damage fails a restore.
bb576157 fails, and names the file.
Cause: `find` in crates/snapshots/src/restore/moment.rs takes the end of the last part without a hole for the end of the log.
Control: the same steps with the whole log. A refusal is right.
"""
from backed_cluster import *


def trial(c, name, loses):
    c.repository(name, continuous=True)
    assert c.covers(name, c.load(name, {"1": {"title": "oak table"}}))
    assert c.covers(name, c.load(name, {"2": {"title": "pine chair"}}))
    segment = max(path for path in glob.glob(f"{c.folder}/{name}/log/*/*") if "#" not in path)
    assert c.covers(name, c.load(name, {"3": {"title": "ash stool"}}))
    c.repository(name, readonly=True)
    loses and os.remove(segment)
    status, answer = c.restore(name, name, f"{name}-last")
    assert status == 200 or loses and "is missing" in reason(answer), answer
    return status == 200 and c.count(f"{name}-last") < 3 and f"the restore succeeded with {c.count(f'{name}-last')} of 3 saved documents"


def body(c):
    assert not trial(c, "control", False), "the control failed"
    return trial(c, "shop", True)


Backed(13000).attack(body)
