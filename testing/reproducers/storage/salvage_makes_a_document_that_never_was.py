#!/usr/bin/env python3
"""After a record that no log has, `epochal salvage` applies a later partial update to an older version.

Promised: every document that a search shows was written by somebody. A salvage may lose writes, but should invent none.

Cause: crates/replica/src/partition/salvage.rs (`apply`) takes a missing epoch for one that changed nothing, and goes on.

A listing is sold at one price, replaced by another product, and then given that product's price. The record of the replacement is
spoilt, and the salvage has the first product at the second's price. Any version that existed passes, and so does none.
The control is an untouched copy.
"""
import glob, gzip
from rig import *

FIRST, SECOND, PATCH = {"title": "teaspoon", "price": 2}, {"title": "grand piano", "price": 9000}, {"price": 8765}


def body(cluster):
    cluster.must("PUT", "/shop/_doc/1", FIRST)
    cluster.must("PUT", "/shop/_doc/1", SECOND)
    cluster.must("POST", "/shop/_update/1", {"doc": PATCH})
    logs = lambda path: glob.glob(f"{path}/partition-0/log/*.log")
    cluster.must("PUT", "/shop/_doc/2", {"title": "the last record"})
    has_all = lambda: any(b"the last record" in open(log, "rb").read() for log in logs(cluster.data("c1")))
    assert until(has_all, 30)
    cluster.kill(*cluster.nodes())
    copy = lambda name: shutil.copytree(cluster.data("c1"), f"{cluster.dir}/{name}")

    def saved(survivor):
        done = cluster.cli("salvage", survivor + ".backup", survivor, "--accept-loss")
        assert done.returncode == 0, done.stderr
        lines = [json.loads(line) for path in glob.glob(survivor + ".backup/*.ndjson.gz") for line in gzip.open(path)]
        return [line["_source"] for line in lines if line["_id"] == "1"]

    assert saved(copy("control")) == [SECOND | PATCH], "the control failed"
    survivor = copy("spoilt")
    for log in logs(survivor):
        whole = open(log, "rb").read()
        with open(log, "wb") as file:
            file.write(whole.replace(b"grand piano", b"grand piamo"))
    invented = [it for it in saved(survivor) if it not in (FIRST, SECOND, SECOND | PATCH)]
    return invented and f"the salvage has {invented[0]}, which nobody ever stored"


Cluster(27500, "--nodes", "3", "--partitions", "1", "--groups", "1").attack(body)
