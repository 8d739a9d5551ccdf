#!/usr/bin/env python3
"""A restore gives an unfinished index its aliases before the other indexes are loaded. A search by such an alias then finds a part
of the documents, and a write by it is acknowledged into an index that is not its write index.

Promised (59; docs/operations.md): "Aliases come last, all in one epoch. Until then their names are reserved: a write by one is refused."
Trigger: the backup has an index whose restore was killed, and which was then given an alias that it shares with another index.
Cause (42bc6d1b): `restore` in crates/epochal/src/backup/restore.rs puts those aliases inside its loop, as does `close` for a snapshot.
Control: 974fdc86 holds.
"""
from rig import *


def body(c):
    def run(*words):
        assert c.cli(*words, "--dir", c.dir).returncode == 0

    load = lambda index: c.must("POST", f"/{index}/_bulk?timeout=60s", [it for id in range(50000) for it in ({"index": {"_id": id}}, {"price": id})])
    c.must("PUT", "/shop-1", {"aliases": {"shop": {}}})
    load("shop-1")
    run("backup", f"{c.dir}/first")
    c.must("DELETE", "/shop-1")
    restore = subprocess.Popen([c.binary, "restore", f"{c.dir}/first", "--dir", c.dir])
    until(lambda: any(it["phase"] != "closed" for it in c.must("GET", "/_epochal/fills")["fills"]), 20, 0.002)
    restore.kill(), restore.wait()
    c.must("PUT", "/shop-1/_alias/shop")
    c.must("PUT", "/shop-2", {"aliases": {"shop": {"is_write_index": True}}})
    load("shop")
    whole = c.must("GET", "/shop/_count")["count"]
    run("backup", f"{c.dir}/second")
    c.must("DELETE", "/shop-1"), c.must("DELETE", "/shop-2")
    restore = subprocess.Popen([c.binary, "restore", f"{c.dir}/second", "--dir", c.dir])
    try:
        assert until(lambda: c.ask("GET", "/shop/_count")[0] == 200, 60, 0.002)
        count = c.must("GET", "/shop/_count")["count"]
        status, written = c.ask("PUT", "/shop/_doc/49999", {"price": -1})
    finally:
        assert restore.wait() == 0
    kept = c.must("GET", "/shop-2/_doc/49999")["_source"]
    if count != whole or written.get("_index") != "shop-2":
        return f"the alias counted {count} of {whole} documents, and a write by it got a {status} from {written.get('_index')}; its write index shop-2 has {kept}"


Cluster(14100, "--memory", "1G").attack(body)
