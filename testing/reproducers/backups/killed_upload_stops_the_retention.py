#!/usr/bin/env python3
"""A gateway that is killed while it saves changes to a folder leaves a half-written file. Once that has expired, every `_cleanup` fails,
and with it the retention. Nothing is swept from then on, so the folder grows until it is full.

Promised (211, 214; docs/snapshots.md): killing a node costs only time, and `_cleanup` applies the retention and deletes the objects that
nothing names. bb576157 does so.
Cause: `object_store` writes NAME#1 and renames it. `list_folder` in crates/snapshots/src/store.rs lists such a file, which the library's own
listing did not, and the library refuses to delete it.
Control: the same kill, at a moment when no file is being written.
"""
from backed_cluster import *


def trial(c, name, while_writing):
    half_written = lambda: glob.glob(f"{c.folder}/{name}/changes/*/0*/*#*")
    c.repository(name, continuous=True)
    assert c.covers(name)
    for _ in range(20):
        epoch = c.load("shop", {str(n): {"text": os.urandom(20000).hex()} for n in range(100)})
        until(half_written, 3, 0) if while_writing else c.covers(name, epoch)
        [os.kill(pid, signal.SIGKILL) for pid in c.pids]
        c.kill(*c.nodes())
        assert c.command("up").returncode == 0
        c.pids = [c.pid(node) for node in c.nodes()]
        if bool(half_written()) == while_writing:
            break
    assert bool(half_written()) == while_writing, "the moment was missed"
    epoch = c.load("shop", {"last": {"text": "oak"}})
    c.repository(name, continuous=True, snapshot_interval="1s", retention="1s")
    assert until(lambda: any(it["from_epoch"] > epoch for it in c.continuous(name)["covered"][:1]), 60), "nothing has expired"
    time.sleep(3)
    status, answer = c.ask("POST", f"/_snapshot/{name}/_cleanup")
    c.must("DELETE", f"/_snapshot/{name}")
    if status != 200:
        return f"_cleanup gets a {status}: {reason(answer)}"


def body(c):
    c.pids = [c.pid(node) for node in c.nodes()]
    c.must("PUT", "/shop", {"mappings": {"dynamic": False}})
    control = trial(c, "control", False)
    assert not control, f"the control failed: {control}"
    return trial(c, "vault", True)


Backed(13000).attack(body)
