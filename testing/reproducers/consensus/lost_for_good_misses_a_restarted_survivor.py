#!/usr/bin/env python3
"""The manual's cure for a lost survivor leaves the cluster stopped, if the other survivor has restarted and the flags go to the vacant seat.

Promised (161; docs/troubleshooting.md, "When a zone is down"): "start another member once with `--without-seed HOST:PORT --lost-for-good`".
Cause: `is_spared` in crates/consensus/src/recovery.rs passes the word on from the survivor to the vacant seat, and not the other way.
Control: CONTROL=1 gives the flags to a1.
"""
from hand_started import *


def body(c):
    c.kill("c1")
    assert until(lambda: c.status().get("vacant_seat") and c.takes_writes(), 90)
    time.sleep(1)
    c.kill("a1", "b1")
    c.start("a1", "c1")
    time.sleep(4)
    name = "a1" if os.environ.get("CONTROL") else "c1"
    c.kill(name)
    c.start(name, flags=["--without-seed", f"127.0.0.1:{c.ports['b1']}", "--lost-for-good"])
    if not until(c.takes_writes, 60):
        return f"nothing is served a minute after the advice was followed: {c.status().get('obstacles')}"


HandStarted({name: ALL_ROLES for name in ("a1", "b1", "c1")}).attack(body)
