#!/usr/bin/env python3
"""One index with a short `index.changes_retention` makes the continuous backup of every index lose epochs in a short outage.

Here the store is away for 20 s, and a side index keeps its own feed for 5 s. The epochs of the main index in that time, and until
the next snapshot, can never be restored.
Promised (266; docs/snapshots.md): "The cluster keeps changes until they are saved, and for ten minutes at most. If the store is away
for longer, the backup has a gap".
Cause: `follow_indexes` in crates/coordinator/src/state/change_logs.rs gives a log the index's own retention, even if a job follows
it too. `save_segment` in crates/snapshots/src/continuous.rs then gives up the whole stream.
Control: the same outage, with the usual retention.
"""
from backed_cluster import *


def trial(c, name, settings):
    c.must("PUT", f"/{name}-side", {"settings": {"index.changes": "after", **settings}})
    c.load(name, {"first": {"n": 0}})
    c.repository(name, "s3", continuous=True)
    assert c.covers(name)
    c.store.hook = lambda *_: (503, "SlowDown")
    epochs, began = [], time.time()
    while time.time() < began + 20:
        c.load(f"{name}-side", {"1": {"n": len(epochs)}})
        epochs.append(c.load(name, {str(len(epochs)): {"n": 1}}))
        time.sleep(0.2)
    c.store.hook = lambda *_: None
    assert c.covers(name, epochs[-1], 60)
    covered = c.continuous(name)["covered"]
    lost = [epoch for epoch in epochs if not any(it["from_epoch"] <= epoch <= it["to_epoch"] for it in covered)]
    status, answer = c.restore(name, name, f"{name}-then", epoch=epochs[10])
    c.must("DELETE", f"/_snapshot/{name}")
    if lost or status != 200 or c.count(f"{name}-then") != 12:
        return f"after an outage of 20 s, {len(lost)} of {len(epochs)} writes' epochs cannot be restored: {reason(answer)}"


def body(c):
    assert not trial(c, "control", {}), "the control failed"
    say("the control held")
    return trial(c, "shop", {"index.changes_retention": "5s"})


Backed(13000).attack(body)
