#!/usr/bin/env python3
"""One gateway whose large packets to the bucket are lost keeps the continuous backup, and so stops it, though the other two could save.

Promised (docs/snapshots.md): "A gateway that cannot write to the store leaves the backup to one that can." After ten minutes the backup has a
gap, and a forced promotion loses all that was written since the fault began.

Trigger: a black hole for packets of over 1,400 bytes, as with a wrong MTU on one machine. Cause: `lacks_its_store` (snapshots/src/continuous.rs)
judges a gateway by a probe of one byte. That passes, so the job keeps its lease however often its uploads fail.

Control: all of that gateway's packets to the bucket are lost, and another takes over. Needs root, `unshare`, `ip` and `nft`, and takes four minutes.
"""
import os
import sys

os.environ["PATH"] += ":/usr/sbin:/sbin"
if not os.environ.get("INSIDE"):
    os.execvpe("unshare", ["unshare", "-n", "sh", "-c", 'ip link set lo up; exec "$@"', "-", sys.executable, "-B", *sys.argv], {**os.environ, "INSIDE": "1"})
from bucket import Bucket
from follow_common import *

PATIENCE = 180


def drop(rule):
    table = f"table ip cut\ndelete table ip cut\ntable ip cut {{ chain out {{ type filter hook output priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def busiest(cluster, port):
    """The node that has the most connections to a port."""
    sockets = {f"socket:[{line.split()[9]}]" for line in Path("/proc/net/tcp").read_text().splitlines() if line.split()[2].endswith(f":{port:04X}")}
    return max(cluster.nodes(), key=lambda name: sum(os.path.realpath(it).split("/")[-1] in sockets for it in glob.glob(f"/proc/{cluster.pid(name)}/fd/*")))


def trial(which):
    port, path = Bucket(0).server.server_port, f"{BUCKET}/{Site.count}.toml"
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
        file.write(f'[default]\nendpoint = "http://127.0.0.1:{port}"\naccess_key = "a"\nsecret_key = "b"\n')
    source, groups = site("--s3-clients", path), {"a1": 6001, "b1": 6002, "c1": 6003}
    source.kill(*groups)
    for name, group in groups.items():
        subprocess.run([source.binary, "cluster", "start", name, "--dir", source.dir], group=group, check=True, capture_output=True)
    assert until(source.is_green, 60)
    source.must("PUT", "/_snapshot/vault", {"type": "s3", "settings": {"bucket": "bucket", "continuous": True}})
    source.saves(source.write("shop", 0, {"text": "oak"}))
    time.sleep(3)
    runner = busiest(source, port)
    other = next(name for name in groups if name != runner)
    drop(f"meta skgid {groups[runner]} tcp dport {port} {which} drop")
    epoch, began = source.write("shop", 1, {"text": os.urandom(5000).hex()}), time.time()
    state = lambda: source.must("GET", "/_snapshot/vault/_continuous", via=other)
    is_saved = until(lambda: state()["covered"][-1]["to_epoch"] >= epoch, PATIENCE, 2)
    say(f"dropping {which or 'all'}: saved is {is_saved} after {time.time() - began:.0f} s; {str(state()['error'])[:200]}")
    if not is_saved:
        source.kill(runner)
        assert until(lambda: state()["covered"][-1]["to_epoch"] >= epoch, 60, 2), "the others cannot save it either"
    drop("")
    source.remove()
    return is_saved


def body():
    assert trial("")
    return not trial("meta length > 1400") and f"nothing was saved for {PATIENCE} s, until that gateway was killed"


judge(body)
