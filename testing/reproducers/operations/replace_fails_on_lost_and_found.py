#!/usr/bin/env python3
"""If `data/NAME` is the root of an ext4 disk, `cluster replace` still fails, and leaves the node stopped and part of its files deleted.

Such a disk has a `lost+found` that only root may read. Run as root, this script gives its commands to the user 65534.
Promised: journal/bugs/t-replace-did-not-replace.md: "It empties that directory and leaves it, so a mount point or a link stays."
Cause: crates/epochal/src/cluster/directory.rs, `empty`, stops at the first entry that it cannot remove. CONTROL=1 has no `lost+found`.
"""
from rig import *

USER = {"user": 65534, "group": 65534, "extra_groups": []} if os.getuid() == 0 else {}


class Unprivileged(Cluster):
    def cli(self, *words, timeout=120):
        return subprocess.run([self.binary, *words], capture_output=True, text=True, timeout=timeout, cwd="/", **USER)

    def up(self):
        if USER:
            os.chown(self.dir, 65534, 65534)
        super().up()


def body(c):
    assert until(c.takes_writes, 30)
    lost = f"{c.data('c1')}/lost+found"
    if not os.environ.get("CONTROL"):
        os.mkdir(lost, 0o700 if USER else 0)
    assert c.command("restart", "c1").returncode == 0, "the node does not run on such a disk"
    before = sorted(os.listdir(c.data("c1")))
    done = c.command("replace", "c1")
    after = sorted(os.listdir(c.data("c1")))
    if os.path.exists(lost):
        os.rmdir(lost)
    if done.returncode != 0 and not c.pid("c1"):
        return f"{done.stderr.strip()}. c1 is stopped, and of {before} it has {after}"


Unprivileged(23620, "--memory", "1G").attack(body)
