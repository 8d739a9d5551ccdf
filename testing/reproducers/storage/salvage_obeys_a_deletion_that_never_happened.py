#!/usr/bin/env python3
"""`salvage` drops a whole index, without a word, for a `DELETE` that was never applied. All three copies of its documents are sound.

Promised (78, 141, 213, 461): two lost disks never lose writes silently, and all that was acknowledged through the printed epoch is left.
Trigger: the leader loses the other members just as it gets `DELETE /archive` from a gateway that still has them, and stays down.
The request fails, and the others go on serving the index.
Once the partitions' logs have been trimmed, the two other members lose their disks. No document node has any fault.
Cause: `Remains::read` (crates/coordinator/src/salvage.rs) applies the uncommitted end of the survivor's log. `read_remains`
(crates/salvage/src/histories.rs) finds that out only while a partition's log still has that epoch. `add_unlisted_indexes`
(crates/epochal/src/backup/salvage.rs) then passes over the "deleted" index, though partitions that are far beyond the deletion still have it.
Control: CONTROL=1 leaves the request out. It needs root, `nft` and `ss`, and takes about a minute.
"""
import gzip
import re
from pathlib import Path

from rig import Cluster as Rig
from rig import glob, json, judge, os, say, shutil, signal, subprocess, sys, time, until

MEMBERS, HOLDERS, GROUP = ["a1", "b1", "c1"], ["a2", "b2", "c2"], 5000
NAMES = MEMBERS + HOLDERS
AGAIN = "the deletion did not get into the log of the member that was cut off"
os.environ["PATH"] += ":/usr/sbin:/sbin"


class Cluster(Rig):
    """Each process has a group of its own, by which its packets are dropped."""

    def nodes(self):
        return {name: {"url": f"http://127.0.0.1:{self.port + place}"} for place, name in enumerate(NAMES)}

    def node_port(self, name):
        return self.port + 10 + NAMES.index(name)

    def launch(self, name):
        seeds = ",".join(f"127.0.0.1:{self.node_port(it)}" for it in MEMBERS)
        flags = f"--name {name} --zone {name[0]} --listen 127.0.0.1:{self.node_port(name)} --seeds {seeds} --memory 1G --threads 2"
        flags += f" --http 127.0.0.1:{self.port + NAMES.index(name)} --roles gateway,"
        flags += "coordinator --found 6 --partitions 1 --groups 1" if name in MEMBERS else "documents,terms"
        command = [self.binary, "node", *flags.split(), "--dir", self.data(name)]
        return subprocess.Popen(command, stderr=subprocess.DEVNULL, group=GROUP + NAMES.index(name))

    def part_from_members(self, name, processes):
        sockets = subprocess.check_output(["ss", "-tnpH"], text=True).splitlines()
        ends = {it: {tuple(end.rpartition(":")[2] for end in line.split()[3:5]) for line in sockets if f"pid={processes[it].pid}," in line} for it in MEMBERS}
        rules = ""
        for other in set(MEMBERS) - {name}:
            rules += "".join(f"tcp sport {own} tcp dport {far} drop\n" for own, far in ends[name] if (far, own) in ends[other])
            rules += f"meta skgid {GROUP + NAMES.index(name)} tcp dport {self.node_port(other)} drop\n"
            rules += f"meta skgid {GROUP + NAMES.index(other)} tcp dport {self.node_port(name)} drop\n"
        drop(rules)

    def cut_off(self, name, pid):
        # What the kernel sends again has not always a group, so the present connections are dropped by their ports.
        sockets = subprocess.check_output(["ss", "-tnpH"], text=True).splitlines()
        own = {int(line.split()[3].rpartition(":")[2]) for line in sockets if f"pid={pid}," in line}
        own = ", ".join(map(str, own - {self.port + NAMES.index(name)} | {self.node_port(name)}))
        ports = ", ".join(str(self.node_port(it)) for it in NAMES)
        rules = f"meta skgid {GROUP + NAMES.index(name)} tcp dport {{ {ports} }} drop\ntcp sport {{ {own} }} drop\n"
        drop(rules)


def drop(rules):
    table = "table ip cut { chain out { type filter hook output priority 0;\n" + rules + "}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def trial(c, processes):
    assert until(lambda: c.is_green() and c.takes_writes(), 60)
    c.must("POST", "/archive/_bulk", [it for n in range(1000) for it in ({"index": {"_id": str(n)}}, {"price": n})])
    c.must("PUT", "/other", {"mappings": {"dynamic": False}})
    time.sleep(3)
    leader = c.status()["leader"]
    before = c.must("PUT", "/other/_doc/1", {}, via=leader)["_epoch"]
    c.part_from_members(leader, processes)
    if not os.environ.get("CONTROL"):
        # It must run out before the others have a leader, which would be sent it again.
        status, answer = c.ask("DELETE", "/archive?timeout=200ms", via="a2")
        say("the deletion gets", status, answer)
        if status == 200:
            return AGAIN
    c.cut_off(leader, processes[leader].pid)
    # The sockets of a process that has ended have no group, and would deliver what they hold.
    processes[leader].send_signal(signal.SIGSTOP)
    shutil.copytree(c.data(leader), f"{c.dir}/look")
    reached = int(re.search(r"log reaches epoch (\d+)", c.cli("salvage", f"{c.dir}/out", f"{c.dir}/look").stdout)[1])
    if reached <= before and not os.environ.get("CONTROL"):
        return AGAIN

    assert until(lambda: c.takes_writes("a2"), 30)
    if c.ask("GET", "/archive/_count", via="a2")[0] == 404:
        return AGAIN
    last = c.must("PUT", "/archive/_doc/later", {"price": 0}, via="a2")["_epoch"]
    for _ in range(25):
        c.must("PUT", "/other/_doc/1?timeout=30s", {"a": os.urandom(450000).hex()}, via="a2")
    assert until(lambda: c.takes_writes("a2") and not glob.glob(f"{c.dir}/data/*/partition-0/log/*0000001.log"), 150)
    assert c.must("GET", "/archive/_count", via="a2")["count"] == 1001
    time.sleep(1)
    for process in processes.values():
        process.kill()
        process.wait()

    done = c.cli("salvage", f"{c.dir}/out", *map(c.data, [leader, *HOLDERS]), "--accept-loss")
    assert done.returncode == 0, done.stderr
    say(done.stdout, done.stderr)
    with open(f"{c.dir}/out/manifest.json") as file:
        indexes = json.load(file)["indexes"]
    saved = sum("price" in json.loads(line)["_source"] for file in Path(c.dir).glob("out/*.gz") for line in gzip.decompress(file.read_bytes()).splitlines())
    vouched = re.search(r"through epoch (\d+) is left", done.stdout)[1]
    if saved < 1000:
        return f"it vouches for epoch {vouched} and saves {list(indexes)}, with {saved} of the 1001 documents that were still served after epoch {last}"
    return None


def body():
    if os.environ.get("IN_OWN_NETWORK") is None:
        os.environ["IN_OWN_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for _ in range(10):
        if (defect := in_a_new_cluster()) != AGAIN:
            return defect
        say(AGAIN)
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
    raise AssertionError(AGAIN)


def in_a_new_cluster():
    c = Cluster(14400)
    processes = {name: c.launch(name) for name in NAMES}
    try:
        return trial(c, processes)
    finally:
        for process in processes.values():
            process.kill()
            process.wait()
        shutil.rmtree(c.dir, ignore_errors=True)


judge(body)
