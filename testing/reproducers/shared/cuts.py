"""Cuts nodes on loopback off from their peers or from a store. It needs root, `nft`, `ss` and a network namespace of its own.

All nodes have one address, so each runs in a group of its own, by which its packets are known.
"""
import contextlib
import os
import re
import socket
import subprocess

import rig

FIRST_GROUP = 40_000


class Cluster(rig.Cluster):
    def group(self, name):
        return FIRST_GROUP + int(self.nodes()[name]["url"].rpartition(":")[2])

    def command(self, *words, timeout=120):
        if words[0] != "start" or os.geteuid():
            return super().command(*words, timeout=timeout)
        command = [self.binary, "cluster", *words, "--dir", self.dir]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout, group=self.group(words[1]), check=False)

    def enter_groups(self):
        """For the nodes that another command than `cluster start` has started."""
        for name in self.nodes():
            if os.stat(f"/proc/{self.pid(name)}").st_gid != self.group(name):
                self.kill(name)
                self.start(name)
                assert rig.until(self.is_green, 120), self.states()

    def peer_port(self, name):
        listening = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True, check=True).stdout
        ports = {int(port) for port in re.findall(rf":(\d+) .*pid={self.pid(name)},", listening)}
        (port,) = ports - {self.group(name) - FIRST_GROUP}
        return port

    def cut_from_peers(self, name):
        """Its clients and its store still reach it."""
        own, others = self.peer_port(name), ", ".join(str(self.peer_port(it)) for it in self.nodes() if it != name)
        return dropping([f"tcp dport {own}", f"tcp sport {own}", f"meta skgid {self.group(name)} tcp dport {{ {others} }}"])

    def cut_from_port(self, names, port):
        return dropping([f"meta skgid {self.group(name)} tcp dport {port}" for name in names])


@contextlib.contextmanager
def dropping(matches):
    assert [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en", "wl"))] == [], "run it under `unshare --net`"
    rules = "".join(f"{match} counter drop\n" for match in matches)
    subprocess.run(["nft", "-f", "-"], input="table inet cut { chain leaving { type filter hook output priority 0\n" + rules + "}\n}\n", text=True, check=True)
    try:
        yield
        listed = subprocess.run(["nft", "list", "table", "inet", "cut"], capture_output=True, text=True, check=True).stdout
        rig.say(f"the cut has dropped {sum(map(int, re.findall(r'packets ([0-9]+)', listed)))} packets")
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
