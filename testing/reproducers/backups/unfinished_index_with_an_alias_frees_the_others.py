#!/usr/bin/env python3
"""Promise 153: an unfinished index stays marked, with its aliases reserved, through a backup and a restore.
Trigger: it has also been given an alias by hand.
Cause: a fill gives all of its aliases or none, so that of the restore has only those that the index had.
Control: CONTROL=1 gives it none.
"""
from rig import *


def body(c):
    fill = {"token": "fill:1-1", "phase": "rules_suspended", "aliases": {"reserved": {}}}
    c.must("PUT", "/shop", {"mappings": {"dynamic": False}, "fill": fill})
    os.environ.get("CONTROL") or c.must("PUT", "/shop/_alias/given")
    assert c.cli("backup", f"{c.dir}/b", "--dir", c.dir).returncode == 0
    c.must("DELETE", "/shop")
    assert c.cli("restore", f"{c.dir}/b", "--dir", c.dir).returncode == 0
    status, _ = c.ask("PUT", "/reserved/_doc/1", {})
    return status != 400 and f"a write by the reserved name got a {status}"


Cluster(14300, "--memory", "1G").attack(body)
