#!/usr/bin/env python3
"""`salvage` saves an index that was deleted BEFORE the epoch that it vouches for, and the manual's next step then undoes acknowledged deletes.

Promised (141, 461; docs/troubleshooting.md, "When two disks are lost"): nothing is lost through the epoch that it prints, and only later
deletes may be undone. A `deleted-` index is one "that was deleted later", and is to be merged by a `_reindex` with `op_type: create`.
Trigger: an index is switched with `delete_source`, and then 100 documents are deleted. All three replicas have both. Only after that, a2
stops, one more write is made, and b2 and c2 lose their disks. Under load, a partition that is one epoch behind at the crash does the same.
Cause: `add_unlisted_indexes` (crates/epochal/src/backup/salvage.rs) passes over a deleted index only if the partition is at the very last
epoch. It never asks whether the partition had passed the deletion, and a deleted index stays in the store for a while.
Control: with a2 up to the end, there is no such index. WAIT gives the seconds between the switch and the deletes.
"""
import re

from rig import Cluster, judge, os, say, shutil, time, until


def revived(is_behind):
    old, new = Cluster(14300, "--memory", "1G", "--nodes", "6"), Cluster(14300, "--memory", "1G")
    try:
        old.up()
        old.must("POST", "/shop/_bulk", [it for n in range(1000) for it in ({"index": {"_id": str(n)}}, {"price": n})])
        switch = {"source": {"index": "shop"}, "dest": {"index": "shop-2"}, "delete_source": True}
        assert old.must("POST", "/_reindex/_switch", switch)["switched"]
        until(lambda: not old.takes_writes(), float(os.environ.get("WAIT", "1")))
        deleted = old.must("POST", "/shop/_bulk", [{"delete": {"_id": str(n)}} for n in range(100)])["items"][0]["delete"]["_epoch"]
        time.sleep(2)
        if is_behind:
            old.kill("a2")
        assert until(old.takes_writes, 20)
        assert old.must("GET", "/shop/_count")["count"] == 900
        time.sleep(1)
        old.kill(*old.nodes())
        done = old.cli("salvage", f"{old.dir}/out", *map(old.data, ["a1", "b1", "c1", "a2"]), "--accept-loss")
        assert done.returncode == 0, done.stderr
        say(done.stdout)
        vouched = int(re.search(r"through epoch (\d+) is left", done.stdout)[1])
        assert vouched >= deleted, "the deletes are not among what it vouches for"

        new.flags += ("--after-epoch", re.search(r"--after-epoch (\d+)", done.stdout)[1])
        new.up()
        assert new.cli("restore", f"{old.dir}/out", "--dir", new.dir).returncode == 0
        for name in re.findall(r"saved as \[(.*)\]", done.stdout):
            new.must("POST", "/_reindex", {"conflicts": "proceed", "source": {"index": name}, "dest": {"index": "shop", "op_type": "create"}})
        back = new.must("POST", "/shop/_count", {"query": {"range": {"price": {"lt": 100}}}})["count"]
        return back and f"{back} of the 100 documents that were deleted in epoch {deleted} are back, though it vouches for all through epoch {vouched}"
    finally:
        for cluster in old, new:
            if os.path.exists(f"{cluster.dir}/cluster.json"):
                cluster.kill(*cluster.nodes())
            shutil.rmtree(cluster.dir, ignore_errors=True)


def body():
    assert not revived(False), "the control failed"
    return revived(True)


judge(body)
