#!/usr/bin/env python3
"""An unfinished index is restored without the reservation of its alias, so a write by that name makes an index of it.

Promised (docs/operations.md): an unfinished index stays marked, with its aliases reserved, through a backup and a restore.
Trigger: its fill begins and ends within one segment of the continuous backup, or ends after a backup has pinned its epoch.
Cause: the end of a fill forgot the names, and the coordinator's history never had them.
Control: a fill that is still under way at the end of the segment, and when the backup is read.
"""
from rig import *


def body(c):
    def fill(job, ends):
        """Gives an epoch within the fill, and a backup of it."""
        token = f"fill:{job}-1"
        c.must("PUT", f"/shop-{job}", {"fill": {"token": token, "phase": "open", "aliases": {f"live-{job}": {}}}})
        backup = c.must("POST", "/_epochal/backup")
        if ends:
            c.must("DELETE", f"/_epochal/fills/shop-{job}")
        return backup["epoch"], c.must("GET", f"/_epochal/backup/{backup['id']}")["indexes"][f"shop-{job}"]

    def faults(job, ends):
        epoch, saved = fill(job, ends)
        assert saved["unfinished"], saved
        later = c.must("PUT", "/other/_doc/1", {})["_epoch"]
        assert until(lambda: any(it["to_epoch"] >= later for it in covered()), 30)
        c.must("DELETE", f"/shop-{job}")
        c.must("POST", "/_snapshot/vault/_restore?wait_for_completion=true", {"epoch": epoch, "indices": f"shop-{job}"})
        status, _ = c.ask("PUT", f"/live-{job}/_doc/1", {})
        found = {"the backup lacks the name": "reserved_aliases" not in saved["definition"], f"a write after the restore got a {status}": status != 400}
        return [what for what, is_so in found.items() if is_so]

    def covered():
        return c.must("GET", "/_snapshot/vault/_continuous")["covered"]

    c.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault", "continuous": True}})
    assert until(covered, 30)
    assert not faults(1, ends=False), "the control failed"
    return "; ".join(sorted({fault for job in range(2, 5) for fault in faults(job, ends=True)}))


with tempfile.TemporaryDirectory() as folder:
    Cluster(15540, "--memory", "1G", "--snapshot-folder", folder).attack(body)
