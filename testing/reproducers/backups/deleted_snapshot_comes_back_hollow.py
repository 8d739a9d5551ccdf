#!/usr/bin/env python3
"""A snapshot that is deleted while the store is slow to take its manifest ends as SUCCESS, and stays listed so, with none of its data.
From then on no cleanup works, and the continuous backup takes it for its base, so that its last epoch cannot be restored.

Promised (189, 192, 193; docs/snapshots.md): deleting a running snapshot stops it, and is safe for all else. A covered epoch can be restored.
Cause: `find_manifest` in crates/snapshots/src/create.rs asks only whether the definitions are still there, which they are until the
sweep reaches them. It does not look again at the `.begun` file, whose absence would tell it of the deletion.
Control: the same slow store, with the deletion sent once the snapshot has ended.
"""
from backed_cluster import *


def trial(c, name, is_early):
    c.load(name, {"1": {"title": "oak table"}})
    c.repository(name, "s3", continuous=True)
    assert c.covers(name)
    time.sleep(3)
    is_ending = threading.Event()

    def slow(method, key):
        if method == "PUT" and key.endswith("/unwanted.json"):
            is_ending.set(), time.sleep(2)
        elif method == "DELETE" and "/objects/" in key:
            time.sleep(3)

    c.store.hook = slow
    task = c.must("PUT", f"/_snapshot/{name}/unwanted")["task"]
    wait = lambda: c.must("GET", f"/_tasks/{task}?wait_for_completion=true")
    assert is_ending.wait(20)
    is_early or wait()
    c.must("DELETE", f"/_snapshot/{name}/unwanted")
    wait()
    c.store.hook = lambda *_: None
    assert c.covers(name, c.load(name, {"2": {"title": "pine chair"}}))
    wrong = []
    listed = c.must("GET", f"/_snapshot/{name}/unwanted*")["snapshots"]
    if [it["state"] for it in listed] == ["SUCCESS"] and c.restore(f"{name}/unwanted", name, f"{name}-unwanted")[0] != 200:
        wrong.append("the deleted snapshot is listed as SUCCESS, and cannot be restored")
    for what, (status, answer) in {"a cleanup": c.ask("POST", f"/_snapshot/{name}/_cleanup"), "the last epoch": c.restore(name, name, f"{name}-last")}.items():
        status != 200 and wrong.append(f"{what} gives {status} {reason(answer)[:90]}")
    c.must("DELETE", f"/_snapshot/{name}")
    return "; ".join(wrong)


def body(c):
    control = trial(c, "control", False)
    assert not control, f"the control failed: {control}"
    return trial(c, "shop", True)


Backed(13000).attack(body)
