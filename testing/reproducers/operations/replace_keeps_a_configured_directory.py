#!/usr/bin/env python3
"""`cluster replace` says "done" and deletes nothing, if the node's settings have a `dir`.

The launcher obeys that when it starts the node (`cluster/start.rs`, `spawn`), but empties `data/NAME`. CONTROL=1 sets no `dir`.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop/_doc/1", {"n": 1})
    disk = c.data("c1")
    if not os.environ.get("CONTROL"):
        c.kill("c1")
        disk = shutil.move(disk, f"{c.dir}/other-disk")
        settings = open(f"{c.dir}/config/c1.toml").read()
        open(f"{c.dir}/config/c1.toml", "w").write(f'dir = "{disk}"\n{settings}')
        assert c.command("up").returncode == 0
    open(f"{disk}/witness", "w").close()
    if c.command("replace", "c1").returncode == 0 and os.path.exists(f"{disk}/witness"):
        return "it said done, and c1 runs on its old directory"


Cluster(23600, "--memory", "1G").attack(body)
