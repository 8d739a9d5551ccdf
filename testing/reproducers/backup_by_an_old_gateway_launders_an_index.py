#!/usr/bin/env python3
"""During an upgrade, a backup that asks a gateway of de33e19 passes an unfinished index for finished. Once restored, it ignores new fields for good.

Promised: docs/operations.md: "A backup names each index whose rules were suspended at its epoch. So does a restore, which leaves that index unfinished".
Cause: only a new gateway sets `unfinished` (crates/api/src/manage/backup.rs, `describe`). The command takes an old one's word, though that lists the `~~~` alias.
Control: the same backup through the upgraded gateway. It shows only if PREVIOUS names a build of de33e19.
"""
from copy_brings_back_a_plain_delete import *


def body(c):
    assert until(c.takes_writes, 30)
    c.must("DELETE", "/canary")
    c.binary = os.path.abspath(sys.argv[1])
    assert c.command("restart", "a1").returncode == 0

    def back_up():
        for name in "a1", "b1":
            assert c.cli("backup", f"{c.dir}/{name}", "--url", c.nodes()[name]["url"]).returncode == 0

    pages = [[hit(0, 1, {"price": 1})], [hit(1, 1, {"price": 1})]]
    assert Source(c.port + 10).copy(c, "shop", {"properties": {"price": {"type": "long"}}}, pages, back_up)[0] == 0
    assert c.command("restart").returncode == 0

    def is_laundered(name):
        c.must("DELETE", "/shop")
        assert c.cli("restore", f"{c.dir}/{name}", "--dir", c.dir).returncode == 0
        return c.ask("PUT", "/shop/_doc/new", {"colour": "red"})[0] == 201 and c.must("GET", "/shop/_count?q=colour:red")["count"] == 0

    assert not is_laundered("a1"), "the control failed"
    return is_laundered("b1") and "the restored index passes for finished, takes a new field with a 201, and never finds it"


cluster = Cluster(24000, "--memory", "1G")
cluster.binary = os.path.abspath(os.environ.get("PREVIOUS", sys.argv[1]))
cluster.attack(body)
