#!/usr/bin/env python3
"""A restore to a `time` silently gives a state that is older by as long as the backup was held up, which may be ten minutes.

While the store is away, or the backup's gateway is, the cluster keeps the changes. All are saved afterwards, and `_continuous` shows
one range without a gap or an error. But a restore to any time in that stretch gives the epoch at its beginning, with a 200.
Promised (263; docs/snapshots.md): a time "gives an epoch that is no later, and whose last write is about a second earlier at most".
Cause: `save_segment` in crates/snapshots/src/continuous.rs puts all that has piled up into one segment, which has one time, that of
its end. `Coverage::epoch_at` in restore/moment.rs goes back to the end of the segment before it.
Control: the same writes and the same restore without the outage. A refusal of such a time is accepted too.
"""
from backed_cluster import *


def trial(c, name, has_outage):
    c.load(name, {"first": {"n": 0}})
    c.repository(name, "s3", continuous=True)
    assert c.covers(name)
    acknowledged, began = {}, time.time()
    c.store.hook = lambda *_: (503, "SlowDown") if has_outage and time.time() > began + 2 else None
    while time.time() < began + (24 if has_outage else 8):
        id = str(len(acknowledged))
        epoch = c.load(name, {id: {"n": 1}})
        acknowledged[id] = time.time()
        time.sleep(0.1)
    c.store.hook = lambda *_: None
    wanted = time.time() - 3
    assert c.covers(name, epoch, 60)
    time.sleep(2)
    say(c.continuous(name))
    status, answer = c.restore(name, name, f"{name}-then", time=int(wanted * 1000))
    c.must("DELETE", f"/_snapshot/{name}")
    if status == 400 and has_outage:
        return None
    assert status == 200, answer
    restored = c.documents(f"{name}-then")
    missing = [at for id, at in acknowledged.items() if at <= wanted and id not in restored]
    lag = wanted - min(missing, default=wanted)
    say(f"{name}: {len(missing)} writes are missing, the oldest from {lag:.1f} s before the time")
    return lag > 4 and f"the restore answered 200, and lacks {len(missing)} writes acknowledged up to {lag:.1f} s before the time asked for"


def body(c):
    assert not trial(c, "control", False), "the control failed"
    return trial(c, "shop", True)


Backed(13000).attack(body)
