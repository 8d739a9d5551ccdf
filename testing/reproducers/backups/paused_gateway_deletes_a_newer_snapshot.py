#!/usr/bin/env python3
"""A gateway that was paused while it deleted a snapshot wakes up and deletes a newer snapshot of the same name.

Another gateway has finished the deletion meanwhile, and the operator's rotation has taken `nightly` again, with SUCCESS. Then it is gone,
with all of its data, and nothing is logged as a failure.
Promised (191, 192; docs/snapshots.md): tasks go on if their gateway goes, and deleting a snapshot is safe while others are taken.
Cause: `delete_snapshot` in crates/snapshots/src/delete.rs reads the manifest, compares its UUID, and then deletes `snapshots/NAME.json`
without a condition. That path has no UUID, and a run that has lost its lease goes on to the end of its step.
Control: the same pause, with another name for the new snapshot.
"""
from backed_cluster import *

DOCUMENTS = {str(n): {"title": f"oak table {n}"} for n in range(200)}


def trial(c, name, new):
    c.repository(name, "s3")
    assert c.snapshot(name, "nightly", indices="shop")[0] == 200
    has_begun, is_paused = threading.Event(), threading.Event()

    def pause(method, key):
        """Once the task has deleted something, at its next call about this snapshot. The store itself does nothing odd."""
        if has_begun.is_set() and not is_paused.is_set() and (method == "GET" or not key.endswith("nightly.json")):
            c.signal("a1", signal.SIGSTOP), is_paused.set()
        method == "DELETE" and (time.sleep(0.2), has_begun.set())

    c.store.hook = pause
    task = c.must("DELETE", f"/_snapshot/{name}/nightly?wait_for_completion=false")["task"]
    assert is_paused.wait(20)
    assert until(lambda: (c.ask("GET", f"/_tasks/{task}", via="b1")[1] or {}).get("completed"), 40)
    assert c.snapshot(name, new, via="b1", indices="shop")[1]["snapshot"]["state"] == "SUCCESS"
    c.signal("a1", signal.SIGCONT)
    time.sleep(5)
    assert until(c.is_green, 30)
    status, answer = c.restore(f"{name}/{new}", "shop", name, via="b1")
    if status != 200 or c.documents(name) != DOCUMENTS:
        left = [key for key in c.store.files if key.startswith(f"{name}/")]
        return f"the new snapshot was SUCCESS, and now its restore gives {status} {reason(answer)}. The store has only {left}"


def body(c):
    c.load("shop", DOCUMENTS)
    control = trial(c, "control", "nightly-2")
    assert not control, f"the control failed: {control}"
    return trial(c, "vault", "nightly")


Backed(13000).attack(body)
