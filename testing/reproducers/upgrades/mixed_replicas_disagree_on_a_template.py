#!/usr/bin/env python3
"""Old and new replicas come to different results for an epoch of cluster version 8. While the third is down for its upgrade, all writes stop.

The last release keeps `"norms": {"enabled": false}` (the old spelling) in a template without a type, and fails a script that adds a number for that option.
The new build takes the option away, and so fails the script for its unmapped field.
Promised (docs/upgrading.md, 139): a new build keeps to the old version until the upgrade is finished, and the cluster serves meanwhile.
Cause: `Templates::definition` (crates/source/src/templates.rs) calls `remove_options_of_texts` at every cluster version, and partitions use it for scripts.
It shows only if PREVIOUS names the last release. CONTROL=1 has `"norms": false`.
"""
from rig import *


def body(c):
    mapping = {"norms": False if os.environ.get("CONTROL") else {"enabled": False}}
    c.must("PUT", "/shop", {"mappings": {"dynamic_templates": [{"all": {"match": "*", "mapping": mapping}}], "properties": {"n": {"type": "long"}}}})
    c.must("PUT", "/shop/_doc/1", {"n": 0})
    c.binary = NEW
    assert c.command("restart", "a1").returncode == 0 and until(c.is_green, 20)
    c.kill("c1")
    assert until(lambda: c.takes_writes("b1"), 45)
    bulk = [line for script in ("ctx._source.x = 1", "ctx._source.n++") for line in ({"update": {"_id": 1}}, {"script": script})]
    status = c.ask("POST", "/shop/_bulk", bulk, via="b1", headers={"Idempotency-Key": "k"})[0]
    takes_writes = until(lambda: c.takes_writes("b1"), 8)
    complaints = [line[28:] for name in c.nodes() for line in c.log(name).splitlines() if "result for epoch" in line or "differ" in line]
    return (not takes_writes or complaints) and f"the bulk got a {status}; another index takes writes: {takes_writes}; {complaints[:2]}"


cluster = Cluster(13000, "--memory", "1G")
NEW, cluster.binary = cluster.binary, os.environ.get("PREVIOUS", cluster.binary)
cluster.attack(body)
