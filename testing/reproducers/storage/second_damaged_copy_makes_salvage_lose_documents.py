#!/usr/bin/env python3
"""Promise 130: `salvage` takes each document from a copy that has it whole. "Give it the damaged directories too."
Trigger: each copy of a partition has one flipped bit in a segment, and their checkpoints are of different epochs, as usual.
Defect: documents that one directory alone gives in their last version are missing altogether when the other is given too.
Cause: a replay left out the whole segment, and set aside the patches of its rows.
Control: with one of the two undamaged, all is exact. It takes about two minutes.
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
    # So that the log no longer goes back to the cluster's beginning, as in any cluster of some age. This fills a file of 16 MB even
    # if a congested disk has the log compress it.
    c.must("PUT", "/other", {"mappings": {"dynamic": False}})
    for _ in range(40):
        c.must("PUT", "/other/_doc/1?timeout=30s", {"a": os.urandom(450000).hex()})
    c.must("DELETE", "/other")
    store = lambda node: f"{c.data(node)}/partition-0/store"

    def edit_until(check):
        assert until(lambda: edit(r.sample(sorted(docs), 3)) or check(), 150)

    edit_until(lambda: not glob.glob(f"{c.dir}/data/*/partition-0/log/*0000001.log"))
    # The cluster is stopped after b1 has made a checkpoint that c1 has not.
    c.kill("c1")
    manifest = lambda: open(store("b1") + "/manifest", "rb").read()
    before, since = manifest(), time.time()
    edit_until(lambda: manifest() != before and time.time() > since + 10)
    c.start("c1")
    assert until(c.is_green, 30)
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

    segments = lambda node: [it for it in sorted(glob.glob(store(node) + "/*.*"), reverse=True) if 2000 < os.path.getsize(it) < 800000]
    worst = (0, None)
    for first in segments("c1"):
        flip(first)
        assert salvage("c1", "b1") == docs, "the control failed"
        of_first = salvage("c1")
        for second in segments("b1"):
            flip(second)
            of_second = salvage("b1")
            whole = {id for id in docs if docs[id] in (of_first.get(id), of_second.get(id))}
            for order in ("c1", "b1"), ("b1", "c1"):
                both = salvage(*order)
                lost, old = whole - set(both), [id for id in whole if id in both and both[id] != docs[id]]
                news = (f"a bit flipped in c1's {os.path.basename(first)} and b1's {os.path.basename(second)}: of {len(docs)} documents, c1 alone gives {len(of_first)}, "
                        f"b1 alone {len(of_second)}, and {order} {len(both)}. Of those that one gives exactly, {len(lost)} are missing and {len(old)} old")
                (lost or old) and say(news)
                worst = max(worst, (len(lost) * 10000 + len(old), news)) if lost or old else worst
            flip(second)
        flip(first)
    return worst[1]


Cluster(14200, "--memory", "1G", "--partitions", "1").attack(body)
