#!/usr/bin/env python3
"""The manual's way to restore one index of a backup leaves documents out, or cannot create the index.

It refuses each document from before `_routing` was required, and each whose ignored field was later mapped as another type.
The definition of a closed index gets a 400.

Promised (docs/operations.md): one index can be restored, also under another name. This script takes the manual's steps.
Cause: those were a `PUT` of the last definition and an `import`, whose writes are held to that definition.
Control: `epochal restore` of the whole backup.
"""
from rig import *


def body(c):
    c.must("PUT", "/mapped", {"mappings": {"dynamic": False}})
    names = ["plain", "routed", "mapped", "closed"]
    for name in names:
        c.must("PUT", f"/{name}/_doc/1", {"size": "XL"})
    c.must("PUT", "/routed/_mapping", {"_routing": {"required": True}})
    c.must("PUT", "/mapped/_mapping", {"properties": {"size": {"type": "long"}}})
    c.must("POST", "/closed/_close")
    backup = f"{c.dir}/backup"
    assert c.cli("backup", backup, "--dir", c.dir).returncode == 0
    for name in names:
        c.must("DELETE", f"/{name}")
    assert c.cli("restore", backup, "--dir", c.dir).returncode == 0, "the control failed"

    def restore_one(name, saved):
        done = c.cli("restore", backup, "--index", saved, "--as", name, "--dir", c.dir)
        if done.returncode:
            return done.stderr
        c.must("POST", f"/{name}/_open")
        if c.must("GET", f"/{name}/_count")["count"] != 1:
            return "its document is missing"

    failures = {name: failure for name in names if (failure := restore_one(f"{name}-copy", name))}
    return failures


Cluster(11320).attack(body)
