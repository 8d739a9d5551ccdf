#!/usr/bin/env python3
"""A copy of a cluster that lacks one data node uses the original's node of that name, and answers wrongly.

Promised (23, 27, 211): a node that is down costs no right answer. The manual allows copying a directory, and speaks of such clones.
Cause: the copy has a coordinator of its own, but its roster keeps the old address of a node that has not started. The original's
node answers there, with the same name and cluster id, and from another history with the same numbers of epochs.
Control: CONTROL=1 starts the copy's c2 too.
"""
from rig import *
import re

IDS = range(40)


def body(c):
    assert until(c.takes_writes, 30)
    for id in IDS:
        c.must("PUT", f"/shop/_doc/{id}", {"by": "both"})
    c.command("down")
    copy = Cluster(c.port)
    shutil.copytree(c.dir, copy.dir, dirs_exist_ok=True)
    for path in glob.glob(f"{copy.dir}/**/*.toml", recursive=True) + [f"{copy.dir}/cluster.json"]:
        text = re.sub(r"127.0.0.1:(\d+)", lambda it: f"127.0.0.1:{int(it[1]) + 20}", open(path).read())
        open(path, "w").write(text)

    def wrong(cluster, own):
        found = []
        for name in filter(cluster.pid, cluster.nodes()):
            answers = [cluster.ask("GET", f"/shop/_doc/{id}?timeout=300ms", via=name) for id in IDS]
            bad = [it for status, it in answers if status == 404 or status == 200 and it["_source"]["by"] != own]
            found += [f"{len(bad)} gets through the {own}'s {name} are wrong, such as {bad[0]}"] if bad else []
            status, it = cluster.ask("GET", f"/shop/_count?q=by:{own}&timeout=1s", via=name)
            found += [f"the {own}'s {name} counts {it['count']} of {len(IDS)}"] if status == 200 and it["count"] != len(IDS) else []
        return found

    try:
        copy.start(*(name for name in copy.nodes() if name != "c2" or os.environ.get("CONTROL")))
        assert until(copy.takes_writes, 30)
        assert c.command("up").returncode == 0 and until(c.takes_writes, 30)
        for cluster, own in [(c, "original"), (c, "original"), (copy, "copy")][:: -1 if os.environ.get("REVERSED") else 1]:
            for id in IDS:
                cluster.must("PUT", f"/shop/_doc/{id}", {"by": own})
        faults = wrong(c, "original") + wrong(copy, "copy")
        c.kill(*c.nodes()), time.sleep(3)
        return "; ".join(faults + [f"with the original stopped, {it}" for it in wrong(copy, "copy")])
    finally:
        copy.kill(*copy.nodes())
        shutil.rmtree(copy.dir, ignore_errors=True)


Cluster(14100, "--memory", "1G", "--nodes", "6").attack(body)
