#!/usr/bin/env python3
"""One disk that is short of room stops a repartitioning for as long as it stays so. Health is green, and nothing says that it waits.

What happens: a cluster grows from 3 nodes to 9. During the repartitioning, another program leaves one node 8 MB. What takes seconds
then does not end. `epochal status` goes on saying "the documents are being sent", and no log says that they are not, or why.
The node is shown as short of space, but nothing ties that to the repartitioning. All other nodes keep the data twice meanwhile.

Promised (89, 134; docs/changing-a-cluster.md): "Any node may fail or restart meanwhile, and it goes on by itself", and the status
shows how far it is. docs/guarantees.md has a repartitioning pause only when two or three disks of a set fill up.
Cause: `Roster::lacks_room_for_transfer` (crates/coordinator/src/roster/space.rs) is true for any one node, and the transfer waits in silence.
Control (CONTROL=1): the node is left 200 MB. The script passes if the change ends, or if the status or a log says what it waits for.
It runs in a mount namespace of its own, with a tmpfs for that node.
"""
from flags_and_keys import *

if not os.environ.get("UNSHARED"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], {**os.environ, "UNSHARED": "1"})


def body(c):
    os.makedirs(disk := c.data("a3"))
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "none", disk], check=True)
    try:
        c.must("PUT", "/shop?timeout=30s", {"mappings": {"dynamic": False}})
        for bulk in range(30):
            load(c, "shop", ((f"{bulk}-{n}", {"pad": "x" * 100_000}) for n in range(20)))
        c.must("PUT", "/_epochal/policy?copy_rate=1")
        assert c.command("add", "--nodes", "6").returncode == 0
        is_running = lambda: c.status().get("partitions", {}).get("repartitioning")
        assert until(is_running, 60)
        seen = {name: len(c.log(name)) for name in c.nodes()}
        with open(f"{disk}/ballast", "wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk).free - ((200 if os.environ.get("CONTROL") else 8) << 20))
        time.sleep(4)
        c.must("PUT", "/_epochal/policy?copy_rate=40")
        if until(lambda: is_running() is False, 60, 1):
            return None
        shown = c.cli("status", "--dir", c.dir).stdout.partition("REPARTITIONING\n")[2].partition("\n\n")[0]
        logged = [line for name in seen for line in c.log(name)[seen[name]:].splitlines() if re.search("repartition|new partitions|transfer", line)]
        if not re.search("room|space|a3", " ".join([shown, *logged, *c.status()["obstacles"]])):
            return f"after 60 s, health is {c.must('GET', '/_cluster/health')['status']}, and the status still says: {shown}"
    finally:
        c.kill(*c.nodes())
        subprocess.run(["umount", "-l", disk])


Cluster(18760, "--memory", "1G", "--groups", "4").attack(body)
