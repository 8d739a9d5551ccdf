#!/usr/bin/env python3
"""Promise 78, and troubleshooting.md: `salvage` prints the epoch "through which nothing is lost. Send again whatever was
acknowledged after that".
Trigger: a1 is down while an index is reindexed with a switch and `delete_source`. Later b1 and c1 lose their disks.
Cause: the surviving log knows only the source, which the partitions that went on have dropped. The copy has no name, and is
left out. Neither lowers that epoch.
Control: CONTROL=1 leaves the switch out. It takes up to three minutes.
"""
from rig import *
import gzip


def body(c):
    items = c.must("POST", "/shop/_bulk", [it for id in range(1000) for it in ({"index": {"_id": str(id)}}, {"price": id})])["items"]
    written = items[0]["index"]["_epoch"]
    c.must("PUT", "/other", {"mappings": {"dynamic": False}})
    time.sleep(2)
    c.kill("a1")
    assert until(lambda: c.takes_writes("b1"), 20)
    if not os.environ.get("CONTROL"):
        assert c.must("POST", "/_reindex/_switch", {"source": {"index": "shop"}, "dest": {"index": "shop-2"}, "delete_source": True}, via="b1")["switched"]
    # Other writes go on until the logs have been trimmed.
    logs = glob.glob(f"{c.dir}/data/?2/partition-*/log/*")
    for id in range(300):
        c.must("PUT", f"/other/_doc/{id % 40}?timeout=30s", {"a": os.urandom(500000).hex()}, via="b1")
    assert until(lambda: c.must("PUT", f"/other/_doc/{time.time_ns() % 39}", {}, via="b1") and not any(map(os.path.exists, logs)), 170)
    c.kill(*c.nodes())
    done = c.cli("salvage", f"{c.dir}/out", *map(c.data, ["a1", "a2", "b2", "c2"]), "--accept-loss")
    assert done.returncode == 0, done.stderr
    print(done.stdout)
    manifest = json.load(open(f"{c.dir}/out/manifest.json"))
    files = [file for name, index in manifest["indexes"].items() if name.startswith(("shop", "nameless-")) for file in index["files"]]
    ids = {json.loads(line)["_id"] for file in files for line in gzip.open(f"{c.dir}/out/{file}")}
    if manifest["epoch"] >= written and len(ids) < 1000:
        return f"it says that all through epoch {manifest['epoch']} is left, but has only {len(ids)} of the 1000 documents of epoch {written}, which nobody deleted"


Cluster(14200, "--memory", "1G", "--nodes", "6").attack(body)
