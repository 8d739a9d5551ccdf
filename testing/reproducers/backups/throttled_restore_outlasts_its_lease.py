#!/usr/bin/env python3
"""A restore with a low `requests_per_second` loses its own indexes while it waits, and fails. This takes 32 minutes.

A step of a restore loads up to 32 MB of a partition at full speed, whatever the rate, and then waits for as long as that should have taken.
A step of small documents has some 200,000, so at 100 a second it waits for over half an hour. Here it has 1,860, at 1 a second.
Promised (191; docs/snapshots.md): a restore takes `requests_per_second`.
Cause: `Restore::advance` in crates/snapshots/src/restore/mod.rs renews its fills only at the start of a step. Their lease is half an
hour, and `LONGEST_WAIT` in crates/jobs/src/step.rs is an hour.
Control: the same restore at twice the rate, beside it.
"""
from backed_cluster import *


def body(c):
    c.load("shop", {str(n): {"n": n} for n in range(1860)})
    c.repository("vault")
    assert c.snapshot("vault", "monday")[0] == 200
    tasks = [c.must("POST", f"/_snapshot/vault/monday/_restore?requests_per_second={rate}",
                    {"rename_pattern": "$", "rename_replacement": f"-{rate}"})["task"] for rate in (2, 1)]
    look = lambda task: c.must("GET", f"/_tasks/{task}?timeout=30s")
    time.sleep(5)
    say("after 5 s at 1 a second:", look(tasks[1])["task"]["status"])
    assert until(lambda: all(look(task)["completed"] for task in tasks), 2100, 5)
    control, slow = map(look, tasks)
    assert "error" not in control and c.count("shop-2") == 1860, "the control failed"
    return "error" in slow and reason(slow)


Backed(13000, "--partitions", "1").attack(body)
