#!/usr/bin/env python3
"""After a record that is lost for good, `epochal salvage` applies a write that had been refused because of that record.

Promised: every document that a search shows was written by somebody. A salvage may lose writes, but should invent none.

Cause: a log has the writes, but not what came of them, and crates/replica/src/partition/uncertain.rs takes one that replaces a whole document for one that succeeded.

A listing is stored with a routing, and a write without it is refused. The first record is spoilt, and so is its staged slice.
The salvage then has what was refused. The control is an untouched copy.
"""
import glob, gzip
from rig import *

STORED, REFUSED = {"title": "grand piano"}, {"title": "teaspoon"}


def body(cluster):
    cluster.must("PUT", "/shop/_doc/1?routing=seller", STORED)
    assert cluster.ask("PUT", "/shop/_doc/1", REFUSED)[0] == 409
    logs = lambda path: glob.glob(f"{path}/partition-0/log/*.log")
    assert until(lambda: any(b"teaspoon" in open(log, "rb").read() for log in logs(cluster.data("c1"))), 30)
    cluster.kill(*cluster.nodes())
    copy = lambda name: shutil.copytree(cluster.data("c1"), f"{cluster.dir}/{name}")

    def saved(survivor):
        done = cluster.cli("salvage", survivor + ".backup", survivor, "--accept-loss")
        assert done.returncode == 0, done.stderr
        return [json.loads(line)["_source"] for path in glob.glob(survivor + ".backup/*.ndjson.gz") for line in gzip.open(path)]

    assert saved(copy("control")) == [STORED], "the control failed"
    survivor = copy("spoilt")
    # On a slow machine, a checkpoint could have the listing too.
    for part in ["staging", "store"]:
        shutil.rmtree(f"{survivor}/partition-0/{part}")
    for log in logs(survivor):
        whole = open(log, "rb").read()
        with open(log, "wb") as file:
            file.write(whole.replace(b"grand piano", b"grand piamo"))
    return REFUSED in saved(survivor) and f"the salvage has {REFUSED}, which was refused"


Cluster(27500, "--nodes", "3", "--partitions", "1", "--groups", "1").attack(body)
