#!/usr/bin/env python3
"""The retention deletes the only whole snapshot from which an epoch can be restored, since a later one exists that is listed as `FAILED`.

Promised (267): every epoch stays restorable for the `retention`. This one is listed as covered and restores, until the cleanup.
Cause: `expire` in crates/snapshots/src/retention.rs goes by `Coverage::all`, which does not look for objects.
Control (CONTROL=1): the second snapshot loses nothing.
"""
from rig import *

INTERVAL, RETENTION = 20, 30


def body(c):
    c.must("PUT", "/shop/_doc/1", {"title": "oak table"})
    settings = {"location": "vault", "continuous": True, "snapshot_interval": f"{INTERVAL}s", "retention": f"{RETENTION}s"}
    c.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": settings})
    ended = lambda: [it for it in c.must("GET", "/_snapshot/vault/*")["snapshots"] if it["state"] != "IN_PROGRESS"]
    assert until(ended, 30)
    c.must("PUT", "/shop/_doc/2", {"title": "oak desk"})
    assert until(lambda: len(ended()) == 2, 2 * INTERVAL)
    second = ended()[1]
    sleep_until = lambda seconds: time.sleep(max(0, second["start_time_in_millis"] / 1000 + seconds - time.time()))
    if not os.environ.get("CONTROL"):
        os.remove(min(glob.glob(f"{store}/vault/objects/{second['uuid']}/*"), key=os.path.getsize))
    sleep_until(INTERVAL - 4)
    written, epoch = time.time(), c.must("PUT", "/shop/_doc/3", {"title": "oak chair"})["_epoch"]

    def restore(name):
        say("the snapshots are", [it["state"] for it in ended()])
        return c.ask("POST", "/_snapshot/vault/_restore?wait_for_completion=true", {"epoch": epoch, "rename_pattern": "shop", "rename_replacement": name})

    time.sleep(3)
    assert restore("before")[0] == 200 and c.must("GET", "/before/_count")["count"] == 3
    sleep_until(RETENTION + 1)
    c.must("POST", "/_snapshot/vault/_cleanup")
    age = time.time() - written
    assert age < RETENTION
    status, answer = restore("after")
    return status != 200 and f"an epoch that is {age:.0f} s old, of a retention of {RETENTION} s, now gets a {status}: {answer['error']['reason']}"


with tempfile.TemporaryDirectory() as store:
    Cluster(15400, "--memory", "1G", "--snapshot-folder", store).attack(body)
