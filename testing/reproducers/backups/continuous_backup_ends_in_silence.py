#!/usr/bin/env python3
"""`POST /_tasks/_cancel`, as an operator sends it to stop a runaway reindex, ends the continuous backup for good. The repository
still says `continuous`, nothing is logged as a failure or counted for the alert, and no later write is ever saved.

Promised (189, 273; docs/snapshots.md): with `continuous` the cluster saves every change, and "to stop, send the definition without it".
Cause: `Continuous::cancel` in crates/snapshots/src/continuous.rs ends the job and raises no alarm. Only `put_repository` in
endpoints.rs starts one, and nothing compares the definitions with the jobs.
Control: before the cancel, a write is saved. It is accepted if the backup goes on, if the definition stops saying `continuous`,
or if a failure is counted.
"""
from backed_cluster import *


def body(c):
    c.repository("vault", continuous=True)
    assert c.covers("vault", c.load("shop", {"1": {"n": 1}})), "the control failed"
    c.must("POST", "/_tasks/_cancel")
    time.sleep(4)
    if c.covers("vault", c.load("shop", {"2": {"n": 2}}), 40):
        return None
    settings = c.must("GET", "/_snapshot/vault")["vault"]["settings"]
    if str(settings.get("continuous")).lower() == "true" and not c.failures():
        return f"nothing has been saved for 40 s, the repository has {settings}, no failure is counted, and the error is {c.continuous('vault')['error']}"


Backed(13000).attack(body)
