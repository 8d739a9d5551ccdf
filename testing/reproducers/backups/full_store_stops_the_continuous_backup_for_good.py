#!/usr/bin/env python3
"""A repository's disk that was short of room for some seconds stops the continuous backup for good.

Another program takes room just as a snapshot is due, and then gives it back. What the failed snapshot wrote stays. So the next try
does not fit either, and its remains fill the disk. No snapshot succeeds again, the retention never runs, and the log stops.

Promised (docs/snapshots.md): the backup goes on once its store is back, takes a snapshot at each interval, and saves every change.
Cause: `see_to_snapshots` in `snapshots/continuous.rs` starts a `_cleanup` only after a snapshot has succeeded, and no try reuses
the objects of a failed one.
Control: the same data on a disk of the same size, without the other program. It needs root and `unshare`.
"""
from rig import *

if not os.environ.get("HAS_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})


def write(c, ids):
    lines = [line for id in ids for line in ({"index": {"_id": id}}, {"file": os.urandom(900).hex()})]
    return c.must("POST", "/shop/_bulk?timeout=60s", lines)["items"][0]["index"]["_epoch"]


def trial(c, name, is_crowded):
    """The data takes 6 MB of the disk's 10."""
    state = lambda: c.must("GET", f"/_snapshot/{name}/_continuous")
    other = f"{FOLDER}/{name}/other"
    with open(other, "wb") as file:
        file.write(bytes(is_crowded * 5 << 20))
    c.must("PUT", f"/_snapshot/{name}", {"type": "fs", "settings": {"location": f"{name}/vault", "continuous": True}})
    assert not is_crowded or until(lambda: state()["error"], 30), "the snapshot did not fail"
    os.remove(other)
    epoch = write(c, range(10))
    if not until(lambda: any(it["to_epoch"] >= epoch for it in state()["covered"]), 110, 1):
        states = [it["state"] for it in c.must("GET", f"/_snapshot/{name}/_all")["snapshots"]]
        return f"110 s after the room came back, {shutil.disk_usage(f'{FOLDER}/{name}').free} bytes are free: {states}, {state()}"
    c.must("DELETE", f"/_snapshot/{name}")


def body(c):
    c.must("PUT", "/shop", {"mappings": {"dynamic": False}})
    for start in range(0, 6000, 1000):
        write(c, range(start, start + 1000))
    assert not (failure := trial(c, "roomy", False)), f"the control failed: {failure}"
    return trial(c, "crowded", True)


with tempfile.TemporaryDirectory() as FOLDER:
    disks = [f"{FOLDER}/roomy", f"{FOLDER}/crowded"]
    try:
        for disk in disks:
            os.mkdir(disk)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=10M", "tmpfs", disk], check=True)
        Cluster(11300, "--snapshot-folder", FOLDER).attack(body)
    finally:
        subprocess.run(["umount", *disks])
