#!/usr/bin/env python3
"""Promise 78 (two lost disks never lose writes silently), and troubleshooting.md: `salvage` prints the epoch "through which
nothing is lost. Send again whatever was acknowledged after that".
Trigger: a2 is down while an index is reindexed with a switch and `delete_source`. Then b2 and c2 lose their disks.
Cause: salvage saves only the indexes of the coordinator's last epoch. a2's partitions have their documents under the source,
which is deleted by then. It passes over those without a word, and still vouches for all up to a2's epoch.
Control: CONTROL=1 leaves the switch out.
"""
from rig import *


def body(c):
    items = c.must("POST", "/shop/_bulk", [it for id in range(1000) for it in ({"index": {"_id": str(id)}}, {"price": id})])["items"]
    written = items[0]["index"]["_epoch"]
    time.sleep(2)
    c.kill("a2")
    assert until(c.takes_writes, 20)
    if not os.environ.get("CONTROL"):
        assert c.must("POST", "/_reindex/_switch", {"source": {"index": "shop"}, "dest": {"index": "shop-2"}, "delete_source": True})["switched"]
    assert c.must("GET", "/shop/_count")["count"] == 1000
    c.kill(*c.nodes())
    c.wipe("b2"), c.wipe("c2")
    with tempfile.TemporaryDirectory() as out:
        done = c.cli("salvage", out, *map(c.data, c.nodes()), "--accept-loss")
        assert done.returncode == 0, done.stderr
        print(done.stdout + done.stderr)
        manifest = json.load(open(f"{out}/manifest.json"))
        shutil.rmtree(c.dir)
        c.flags += ("--after-epoch", str(manifest["after_epoch"]))
        c.up()
        assert c.cli("restore", out, "--dir", c.dir).returncode == 0
    ids = {hit["_id"] for index in manifest["indexes"] if "shop" in index for hit in c.must("GET", f"/{index}/_search?size=1000")["hits"]["hits"]}
    if manifest["epoch"] >= written and len(ids) < 1000:
        return f"it says that all through epoch {manifest['epoch']} is left, but has only {len(ids)} of the 1000 documents of epoch {written}, which no client changed"


Cluster(14300, "--memory", "1G", "--nodes", "6").attack(body)
