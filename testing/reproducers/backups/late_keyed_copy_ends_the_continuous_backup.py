#!/usr/bin/env python3
"""`PUT` and `DELETE /_snapshot/{repo}` ignore their `Idempotency-Key` in silence, so a late copy ends a continuous backup.

Promise 19 (API.md, Writes): a write with a key is applied once. Promises 43 and 116: nothing is ignored in silence.
docs/api.md names changes of indexes, aliases, templates and settings, and not repositories; snapshots and restores do obey a key.

What happens: a client registers a repository, through a gateway that is frozen. It retries elsewhere with the same key, and then
turns the continuous backup on. The gateway wakes, and applies the first definition again, which stops the backup without an alarm.

Cause: crates/snapshots/src/endpoints.rs passes `None` as the key to `set_repository`.
Control: without the copy in the frozen gateway, the backup goes on. A 400 for the key would be a right answer too.
"""
import threading
from rig import *


def backup_survives(cluster, name, has_late_copy):
    def register(via):
        return cluster.ask("PUT", f"/_snapshot/{name}?timeout=30s", {"type": "fs", "settings": {"location": name}}, via=via, headers={"Idempotency-Key": name})[0]

    late = threading.Thread(target=lambda: has_late_copy and register("c1"))
    cluster.signal("c1", signal.SIGSTOP)
    late.start()
    status = register("a1")
    assert status in (200, 400), status
    cluster.must("PUT", f"/_snapshot/{name}", {"type": "fs", "settings": {"location": name, "continuous": True}})
    cluster.signal("c1", signal.SIGCONT)
    late.join()
    time.sleep(4)
    return cluster.must("GET", f"/_snapshot/{name}/_continuous")["running"]


def body(cluster):
    assert backup_survives(cluster, "control", False), "the control failed"
    say("control: without a late copy, the backup runs")
    if not backup_survives(cluster, "vault", True):
        return "a keyed copy of an earlier definition was applied again, and has ended the continuous backup"


cluster = Cluster(11400)
os.mkdir(f"{cluster.dir}/backups")
cluster.flags = ("--memory", "1G", "--snapshot-folder", f"{cluster.dir}/backups")
cluster.attack(body)
