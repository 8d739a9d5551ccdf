#!/usr/bin/env python3
"""If an index is deleted while the continuous backup is held up, all of its changes since the hold-up began are dropped, although
the cluster has kept them. `_continuous` lists those epochs as covered.

The store is away for 10 s here, and may be for ten minutes. A restore of the deleted index to an epoch of that time, 5 s before the deletion,
answers 404 "no such index". For an index that was also made in that time, a restore of everything answers 200 and leaves it out.
Promised (189, 265, 266; docs/snapshots.md): every change is saved, the cluster keeps changes until they are, and only an epoch in
the "very second" of a deletion is refused, with the two nearest epochs.
Cause: `save_segment` in crates/snapshots/src/continuous.rs makes one segment of all that has piled up, and reads only the indexes
that exist at its end. `Restore::begin` in restore/mod.rs chooses the indexes before it looks at `doubt`, and that compares only the two ends.
Control: the same steps without the outage. A 400 that names the nearest epochs is not accepted, as the deletion was 5 s later.
"""
from backed_cluster import *


def trial(c, name, has_outage):
    old, new = f"{name}-old", f"{name}-new"
    c.load(old, {"first": {"n": 0}})
    c.repository(name, "s3", continuous=True)
    assert c.covers(name)
    c.store.hook = lambda *_: (503, "SlowDown") if has_outage else None
    for n in range(25):
        c.load(old, {str(n): {"n": n}})
        epoch = c.load(new, {str(n): {"n": n}})
        time.sleep(0.2)
    time.sleep(5)
    c.must("DELETE", f"/{old}"), c.must("DELETE", f"/{new}")
    # A try that began before the deletions ends first.
    time.sleep(1)
    c.store.hook = lambda *_: (403, "AccessDenied") if has_outage else None
    time.sleep(4)
    c.store.hook = lambda *_: None
    assert c.covers(name, c.load("other", {"1": {"n": 1}}), 60)
    state = c.continuous(name)
    say(epoch, state)
    wrong = []
    if any(it["from_epoch"] <= epoch <= it["to_epoch"] for it in state["covered"]):
        status, answer = c.restore(name, old, f"copy-{old}", epoch=epoch)
        if status != 200 or c.count(f"copy-{old}") != 26:
            wrong.append(f"the index that had 26 documents at the covered epoch {epoch} gives {status} {reason(answer)}")
        status, answer = c.restore(name, f"{new}*", f"copy-{new}", epoch=epoch)
        if status != 200 or not answer["snapshot"]["indices"] or c.count(f"copy-{new}") != 25:
            wrong.append(f"the one that had 25 gives {status} {reason(answer)}")
    c.must("DELETE", f"/_snapshot/{name}")
    return "; AND ".join(wrong)


def body(c):
    control = trial(c, "control", False)
    assert not control, f"the control failed: {control}"
    return trial(c, "shop", True)


Backed(13000).attack(body)
