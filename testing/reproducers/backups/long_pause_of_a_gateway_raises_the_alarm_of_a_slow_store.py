#!/usr/bin/env python3
"""A gateway that is paused for over 40 s during a snapshot, which another finishes, raises the alert on waking, and blames a sound store.

Promised (CHANGELOG.md): "A paused gateway raises no alarm for a task that another has finished."
Cause: `Store::call_within` (snapshots/src/store.rs) calls `alarm::raise` as soon as its timer of 40 s has run out, and not `raise_once_kept`. The timer runs
during the pause, and each call that was under way counts once. It is new in be95bc5a.
Control: the same with a pause of 15 s.
"""
import re

from bucket import *


def failures(cluster):
    texts = [cluster.must("GET", "/metrics", via=name).decode() for name in cluster.nodes()]
    return sum(float(it) for text in texts for it in re.findall(r"^epochal_snapshot_failures_total\S* (\S+)", text, re.MULTILINE))


def trial(cluster, name, seconds):
    assert cluster.repository(name)[0] == 200
    # The store only tells when to pause it. It does that call at once.
    paused = cluster.bucket.once(lambda: cluster.signal("c1", signal.SIGSTOP), "PUT", "objects/", skip=3)
    task = cluster.must("PUT", f"/_snapshot/{name}/monday", {}, via="c1")["task"]
    assert until(lambda: paused, 20)
    began = time.time()
    assert until(lambda: cluster.ask("GET", f"/_tasks/{task}")[1].get("completed"), 60)
    assert cluster.must("GET", f"/_snapshot/{name}/monday")["snapshots"][0]["state"] == "SUCCESS"
    time.sleep(max(0, began + seconds - time.time()))
    cluster.signal("c1", signal.SIGCONT)
    assert until(cluster.is_green, 60)
    return until(lambda: failures(cluster), 6)


def body(cluster):
    cluster.load("shop", 5000)
    assert not trial(cluster, "short", 15)
    counted = trial(cluster, "long", 45)
    [say(line) for line in cluster.log("c1").splitlines() if "has taken over" in line]
    return counted and f"the snapshot succeeded, the store was quick, and {counted:.0f} failures were counted"


WithBucket(23300).attack(body)
