#!/usr/bin/env python3
"""After a switch that the surviving member has missed, the clients' index and its alias come back from a salvage with half of their documents, in silence.

Promised (78, 461; docs/troubleshooting.md, "When two disks are lost"): two lost disks never lose writes silently, all that was acknowledged
through the printed epoch is left, and where a switch has put documents elsewhere, "`salvage` says so".
Trigger: a1 is down while `shop` is switched with `delete_source`. Over a minute later, b1 and c1 lose their disks. The partitions that went on then have
their documents only in `shop-2`, which has no alias, and which no line of the output names.
To send the switch again, as the manual says, takes deleting that index.
Cause: `newest_indexes` (crates/epochal/src/backup/salvage.rs) keeps the source and its aliases from the member's log, while the partitions' replay
has dropped its rows. The copy is named by the partitions' logs, so `add_unlisted_indexes` does not tell of it as it does of a nameless one.
Control: CONTROL=1 leaves the switch out. It takes about a minute and a half.
"""
import re

from rig import Cluster, os, say, shutil, until


def body(c):
    c.must("PUT", "/shop", {"aliases": {"live": {}}})
    items = c.must("POST", "/shop/_bulk", [it for n in range(1000) for it in ({"index": {"_id": str(n)}}, {"price": n})])["items"]
    written = items[0]["index"]["_epoch"]
    assert c.takes_writes() and c.takes_writes()
    c.kill("a1")
    assert until(lambda: c.takes_writes("b1"), 20)
    if not os.environ.get("CONTROL"):
        switch = {"source": {"index": "shop"}, "dest": {"index": "shop-2"}, "delete_source": True}
        assert c.must("POST", "/_reindex/_switch", switch, via="b1")["switched"]
    # A deleted index stays in the stores for about a minute.
    until(lambda: c.takes_writes("b1") and False, 75)
    assert c.must("GET", "/live/_count", via="b1")["count"] == 1000
    c.kill(*c.nodes())

    out = f"{c.dir}-out"
    try:
        done = c.cli("salvage", out, *map(c.data, ["a1", "a2", "b2", "c2"]), "--accept-loss")
        assert done.returncode == 0, done.stderr
        shutil.rmtree(c.dir)
        c.flags = ("--memory", "1G", "--after-epoch", re.search(r"--after-epoch (\d+)", done.stdout)[1])
        c.up()
        restored = c.cli("restore", out, "--dir", c.dir)
        assert restored.returncode == 0, restored.stderr
    finally:
        shutil.rmtree(out, ignore_errors=True)
    say(said := done.stdout + done.stderr + restored.stdout + restored.stderr)
    vouched = int(re.search(r"through epoch (\d+) is left", said)[1])
    counts = {name: c.must("GET", f"/{name}/_count")["count"] for name in ("shop", "live")}
    if vouched >= written and min(counts.values()) < 1000 and "shop" not in said:
        return f"it vouches for epoch {vouched} and names no index, but of the 1000 documents of epoch {written}, the clients find {counts}"
    return None


Cluster(14200, "--memory", "1G", "--nodes", "6").attack(body)
