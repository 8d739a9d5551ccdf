#!/usr/bin/env python3
"""A gateway that was paused during a restore wakes up after that has ended, and writes the snapshot's stored scripts and templates
over those that clients have stored since. The acknowledged changes are lost.

Promised (191, 270; docs/snapshots.md, and docs/api.md, Tasks): if a task's gateway is cut off, another resumes it "and applies no write twice".
Cause: `put_global_state` in crates/snapshots/src/restore/mod.rs sends each with no key of its step and no token of a fill, so nothing
turns away a run that has lost its lease.
Control: the gateway is killed in place of being paused.
"""
from backed_cluster import *

script = lambda factor: {"script": {"lang": "painless", "source": f"ctx._source.price *= {factor}"}}
NAMES = [f"script-{n:02}" for n in range(40)]


def trial(c, is_killed):
    for name in NAMES:
        c.must("DELETE", f"/_scripts/{name}")
    task = c.must("POST", "/_snapshot/vault/monday/_restore", {"include_global_state": True})["task"]
    assert until(lambda: c.ask("GET", f"/_scripts/{NAMES[0]}", via="b1")[0] == 200, 20, 0.001)
    c.signal("a1", signal.SIGSTOP)
    assert until(lambda: c.ask("GET", f"/_tasks/{task}", via="b1")[1].get("response"), 40)
    c.must("PUT", f"/_scripts/{NAMES[-1]}", script(3), via="b1")
    (c.kill("a1"), c.start("a1")) if is_killed else c.signal("a1", signal.SIGCONT)
    assert until(c.is_green, 30)
    time.sleep(5)
    found = c.must("GET", f"/_scripts/{NAMES[-1]}", via="b1")["script"]
    return found != script(3)["script"] and f"after the restore had ended, {script(3)['script']} was acknowledged, and now it is {found}"


def body(c):
    for name in NAMES:
        c.must("PUT", f"/_scripts/{name}", script(2))
    c.repository("vault")
    assert c.snapshot("vault", "monday")[0] == 200
    assert not trial(c, True), "the control failed"
    return trial(c, False) or trial(c, False) or trial(c, False)


Backed(13000).attack(body)
