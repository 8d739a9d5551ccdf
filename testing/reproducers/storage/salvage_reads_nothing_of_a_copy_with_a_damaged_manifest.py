#!/usr/bin/env python3
"""One flipped bit in a store's `manifest` makes `salvage` ignore all of that copy's segments, so it loses documents that two copies have whole.

Promised (130, 461; docs/limits.md): "If all three replicas of a set are damaged, even in different files ... `epochal salvage` takes each
document from a copy that has it whole."
Trigger: a1 and b1 have one bad bit in the manifest, of 300 bytes, and c1 one in its largest file of rows. With one in c1's manifest
instead, or with the other two disks lost, the whole partition goes, though every file of documents is sound.
Cause: `Store::salvage` (crates/store/src/store.rs) takes a damaged manifest for an empty checkpoint. There is no spare of that file, and nothing
reads segments without it.
Control: with b1's manifest sound, all is exact. It takes about a minute.
"""
import gzip
from pathlib import Path

from rig import Cluster, glob, json, os, say, shutil, time, until


def flip(path):
    with open(path, "r+b") as file:
        data = file.read()
        file.seek(len(data) // 3)
        file.write(bytes([data[len(data) // 3] ^ 4]))


def body(c):
    docs = {str(n): {"text": os.urandom(100).hex()} for n in range(2000)}
    c.must("POST", "/shop/_bulk", [it for name, doc in docs.items() for it in ({"index": {"_id": name}}, doc)])
    # So that the log no longer goes back to the cluster's beginning, as in any cluster of some age.
    c.must("PUT", "/other", {"mappings": {"dynamic": False}})
    for _ in range(25):
        c.must("PUT", "/other/_doc/1?timeout=30s", {"a": os.urandom(450000).hex()})
    c.must("PUT", "/other/_doc/1", {})
    assert until(lambda: c.takes_writes() and not glob.glob(f"{c.dir}/data/*/partition-0/log/*0000001.log"), 150)
    time.sleep(1)
    c.kill(*c.nodes())

    def missing():
        shutil.rmtree(f"{c.dir}/out", ignore_errors=True)
        done = c.cli("salvage", f"{c.dir}/out", *map(c.data, c.nodes()), "--accept-loss")
        assert done.returncode == 0, done.stderr
        say(done.stdout)
        lines = [line for file in Path(c.dir).glob("out/*.gz") for line in gzip.decompress(file.read_bytes()).splitlines()]
        saved = {it["_id"]: it["_source"] for it in map(json.loads, lines)}
        return sum(saved.get(name) != doc for name, doc in docs.items())

    def store(node):
        return f"{c.data(node)}/partition-0/store"

    # Each segment of about the size of the shop's.
    for path in glob.glob(store("c1") + "/*.rows"):
        if 200_000 < os.path.getsize(path) < 800_000:
            flip(path)
    flip(store("a1") + "/manifest")
    assert not missing(), "the control failed"
    flip(store("b1") + "/manifest")
    some = missing()
    flip(store("c1") + "/manifest")
    most = missing()
    return (some or most) and f"of 2000 documents that a1 and b1 have whole, it loses {some}, and with c1's manifest damaged too {most}"


Cluster(14200, "--memory", "1G", "--partitions", "1").attack(body)
