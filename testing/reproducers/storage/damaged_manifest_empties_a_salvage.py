#!/usr/bin/env python3
"""Promise 130: `salvage` takes each document from a copy that has it whole. "Give it the damaged directories too."
Trigger: one copy of a partition has a flipped bit in a `.terms` file, and the other in its store's `manifest`.
Cause: the second counts as a copy that can read every seq and has no rows, and is asked before the first one's last resort.
Control: with the second undamaged, all is exact. It takes about a minute.
"""
from rig import *
import gzip, random


def body(c):
    r, docs = random.Random(1), {}

    def edit(ids):
        lines = []
        for id in ids:
            lines += [{"update": {"_id": id}}, {"doc": {"n": docs[id]["n"] + 1}}]
            docs[id]["n"] += 1
        c.must("POST", "/shop/_bulk?timeout=30s", lines)

    docs.update({str(i): {"n": 0, "text": r.randbytes(100).hex()} for i in range(2000)})
    c.must("POST", "/shop/_bulk", [it for id, doc in docs.items() for it in ({"index": {"_id": id}}, doc)])
    # So that the log no longer goes back to the cluster's beginning, as in any cluster of some age.
    c.must("PUT", "/other", {"mappings": {"dynamic": False}})
    for _ in range(25):
        c.must("PUT", "/other/_doc/1?timeout=30s", {"a": os.urandom(450000).hex()})
    c.must("DELETE", "/other")
    store = lambda node: f"{c.data(node)}/partition-0/store"

    def edit_until(check):
        assert until(lambda: edit(r.sample(sorted(docs), 3)) or check(), 150)

    edit_until(lambda: not glob.glob(f"{c.dir}/data/*/partition-0/log/*0000001.log"))
    edit(r.sample(sorted(docs), 600))
    time.sleep(1)
    c.kill(*c.nodes())

    def salvage(*nodes):
        shutil.rmtree(f"{c.dir}/out", ignore_errors=True)
        done = c.cli("salvage", f"{c.dir}/out", *map(c.data, nodes), "--accept-loss")
        assert done.returncode == 0, done.stderr
        return {it["_id"]: it["_source"] for file in glob.glob(f"{c.dir}/out/*.gz") for it in map(json.loads, gzip.open(file))}

    def flip(path):
        with open(path, "r+b") as file:
            data = file.read()
            file.seek(len(data) // 3)
            file.write(bytes([data[len(data) // 3] ^ 4]))

    flip(max(glob.glob(store("c1") + "/*.terms"), key=os.path.getsize))
    assert salvage("c1", "b1") == docs, "the control failed"
    alone = salvage("c1")
    flip(store("b1") + "/manifest")
    both = salvage("c1", "b1")
    if lost := [id for id in alone if alone[id] == docs[id] and id not in both]:
        return f"of {len(docs)} documents, c1 alone gives {len(alone)}, and with b1 {len(both)}. {len(lost)} that c1 gives exactly are missing"


Cluster(14200, "--memory", "1G", "--partitions", "1").attack(body)
