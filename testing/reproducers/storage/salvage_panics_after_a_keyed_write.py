#!/usr/bin/env python3
"""`salvage` panics and saves nothing, if a partition that is behind the coordinator has a write with an `Idempotency-Key` in its checkpoint. No file is damaged.

Promised (78, 213; troubleshooting.md): `salvage` saves what is left once two disks of a set are lost.

Cause: `add_deleted_indexes` (ab530020, now `add_unlisted_indexes`) scans each table of `stored_indexes()` that the catalog lacks. That leaves out only volumes, so it takes the table of keys' results for a deleted index.

Control: CONTROL=1 sends no key.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop", {"mappings": {"dynamic": False}})
    headers = {} if os.environ.get("CONTROL") else {"Idempotency-Key": "first"}
    c.must("POST", "/shop/_bulk", [it for id in range(100) for it in ({"index": {"_id": str(id)}}, {"price": id})], headers=headers)
    # Large writes bring on a checkpoint.
    has_segments = lambda: c.must("PUT", f"/shop/_doc/{os.urandom(1)[0] % 20}", {"note": os.urandom(400000).hex()}) and glob.glob(c.data("a2") + "/partition-*/store/*.rows")
    assert until(has_segments, 90, 0)
    time.sleep(2)
    c.kill("a2")
    assert until(c.takes_writes, 20)
    c.kill(*c.nodes())
    c.wipe("b2"), c.wipe("c2")
    done = c.cli("salvage", f"{c.dir}/out", *map(c.data, c.nodes()), "--accept-loss")
    print(done.stdout)
    return done.returncode and f"salvage exits with {done.returncode}: {' '.join(done.stderr.split())[:150]}"


Cluster(14000, "--memory", "1G", "--nodes", "6").attack(body)
