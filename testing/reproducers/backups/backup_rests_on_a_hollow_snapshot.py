#!/usr/bin/env python3
"""A continuous backup whose snapshot has lost an object covers nothing, yet it reports no error and no lag, and takes no other until its interval is over.

Promised (189, 266, 267; docs/snapshots.md): `_continuous` "says what is wrong", and the lag is "the age of the last moment that can be restored".
Cause: `check_base` in crates/snapshots/src/continuous.rs believes the manifest, though the listing calls that snapshot `FAILED`.
Control (CONTROL=1): the whole snapshot is deleted.
"""
import re
from rig import *


def body(c):
    c.must("PUT", "/shop/_doc/1", {"title": "oak table"})
    c.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault", "continuous": True}})
    report = lambda: c.must("GET", "/_snapshot/vault/_continuous")
    assert until(lambda: report()["covered"], 30)
    time.sleep(3)
    [base] = c.must("GET", "/_snapshot/vault/*")["snapshots"]
    if os.environ.get("CONTROL"):
        c.must("DELETE", f"/_snapshot/vault/{base['snapshot']}")
    else:
        os.remove(min(glob.glob(f"{store}/vault/objects/{base['uuid']}/*"), key=os.path.getsize))
    epoch = c.must("PUT", "/shop/_doc/2", {"title": "oak desk"})["_epoch"]
    if until(lambda: any(it["to_epoch"] >= epoch for it in report()["covered"]), 60, 1):
        return
    states = [it["state"] for it in c.must("GET", "/_snapshot/vault/*")["snapshots"]]
    metrics = b"\n".join(c.must("GET", "/metrics", via=via) for via in ("a1", "b1", "c1")).decode()
    lags = re.findall(r"^epochal_continuous_backup_lag_seconds\S* (\S+)", metrics, re.M)
    restored = c.ask("POST", "/_snapshot/vault/_restore?wait_for_completion=true", {"rename_pattern": "shop", "rename_replacement": "copy"})[0]
    return f"a minute later the snapshots are {states} and a restore gets a {restored}, but the backup says {report()}, with lags of {lags} s"


with tempfile.TemporaryDirectory() as store:
    Cluster(15200, "--memory", "1G", "--snapshot-folder", store).attack(body)
