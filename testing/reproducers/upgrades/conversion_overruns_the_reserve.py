#!/usr/bin/env python3
"""The conversion after `finish-upgrade` takes small disks down to their reserve, so every write of every client gets a 429.

The disks have 30% more than their reserve free, so the status names no obstacle, and writes are taken. Within seconds of `finish-upgrade` the status
has a `write_block`. The conversion then waits at a few percent, and the block can last until an operator makes room. There is no way back.

Promised (95 and 167, docs/upgrading.md): the cluster converts while it serves, and waits while a disk has less free than its reserve and a quarter more.
Cause: `run` in `gateway/regroup/convert.rs` looks at the disks once for each spell of five seconds, and `reissue_old` has no limit in bytes. One spell takes
free space for logs, and raises the reserve by its memtables. Together that is more than the quarter, with reserves of 26 to 100 MB.
Control: the same writes, on the same disks, before the upgrade is finished.

It runs in a mount namespace of its own, with a tmpfs for each node. PREVIOUS is the program of b2e1ba4.
"""
import random
from mixed_builds import *

if not os.environ.get("UNSHARED"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], {**os.environ, "UNSHARED": "1"})

FREE_BY_RESERVE = 1.3


def refusals(cluster, seconds):
    statuses, end = [], time.time() + seconds
    while time.time() < end:
        status, answer = cluster.ask("PUT", "/orders/_doc/1", {"n": len(statuses)})
        statuses.append(status == 429 and answer["error"]["type"] == "cluster_block_exception")
        time.sleep(0.25)
    status = cluster.status()
    disks = [(node["disk"]["free_bytes"] >> 20, node["disk"]["reserve_bytes"] >> 20) for node in status["nodes"] if node["disk"]]
    say(f"{sum(statuses)} of {len(statuses)} writes were refused for space; MB free and in reserve: {disks}; {status.get('conversion')}")
    return sum(statuses)


def trial(cluster):
    draw = random.Random(1)
    cluster.must("PUT", "/shop", {"settings": {"split_hot_terms": False}, "mappings": {"properties": {"title": {"type": "text"}}}})
    title = lambda: " ".join(f"word{int(50_000 ** draw.random())}" for _ in range(10))
    for first in range(0, 120_000, 4000):
        lines = [line for n in range(first, first + 4000) for line in ({"index": {"_id": n}}, {"title": title(), "price": n})]
        cluster.must("POST", "/shop/_bulk?timeout=60s", lines)
    restart(cluster, NEW)
    time.sleep(35)
    # The reserve depends on the size of the disk.
    for _ in range(4):
        for node in cluster.status()["nodes"]:
            size = shutil.disk_usage(cluster.data(node["name"])).used + int(FREE_BY_RESERVE * node["disk"]["reserve_bytes"])
            subprocess.run(["mount", "-o", f"remount,size={size}", cluster.data(node["name"])], check=True)
        time.sleep(2.5)
    assert refusals(cluster, 15) == 0, "the control failed"
    finished = cluster.cli("nodes", "finish-upgrade", "--dir", cluster.dir)
    say(finished.stdout.strip(), finished.stderr.strip())
    if count := refusals(cluster, 25):
        return f"the conversion had {count} writes of a client refused for want of space"


def body():
    with cluster_of(previous(), 11200) as cluster:
        cluster.kill(*cluster.nodes())
        try:
            for data in map(cluster.data, cluster.nodes()):
                os.rename(data, data + ".old")
                os.mkdir(data)
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "none", data], check=True)
                shutil.copytree(data + ".old", data, dirs_exist_ok=True)
            cluster.up()
            return trial(cluster)
        finally:
            cluster.kill(*cluster.nodes())
            for data in map(cluster.data, cluster.nodes()):
                subprocess.run(["umount", "-l", data])


judge(body)
