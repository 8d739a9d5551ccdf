"""Upheavals that strike at a chosen stage of a merge: power cuts, full disks, pins, copies, repairs and salvage.

Each node has an ext4 image of its own, and `trap.c` holds one of its threads so many operations after it has begun a kind of file. While the thread
is held, searches and edits go on, and then the upheaval strikes. To cut the power, the file system is shut down without flushing anything.
It needs root, `unshare`, `mkfs.ext4`, loop devices and `cc`. A group is swept from about 100,000 listings on.
"""
import collections
import contextlib
import fcntl
import glob
import mmap
import os
import shutil
import struct
import subprocess
import sys
import time

from rig import say, until

UPHEAVALS = ["power-cut", "power-cut", "power-cut", "one-power-cut", "crash", "full-disk", "full-disks", "pin", "unpin", "copy", "cut-copy", "repair"]
# The file that begins a stage, and how many operations later the commit and the removal of its sources may be over.
KINDS, MOST_OPERATIONS = ["slab"] * 5 + ["header"] * 2 + ["rows"] * 2, 14
IDLE, ARMED, COUNTING, HOLDING = range(4)
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


def run(*words):
    subprocess.run(words, check=True, capture_output=True)


def enter_own_mounts():
    if not os.environ.get("HAS_OWN_MOUNTS"):
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})


class Disk:
    def __init__(self, path):
        self.path, self.image = path, f"{path}.img"
        os.rename(path, before := f"{path}.before")
        os.makedirs(path)
        self.format()
        run("cp", "-aT", before, path)
        run("sync", "--file-system", path)
        shutil.rmtree(before)
        with open(f"{path}.trap", "w+b") as file:
            file.truncate(128)
            self.trap = mmap.mmap(file.fileno(), 128)

    def format(self):
        run("truncate", "-s", "2G", self.image)
        run("mkfs.ext4", "-q", "-m0", self.image)
        self.mount()
        os.rmdir(f"{self.path}/lost+found")

    def mount(self):
        # The least that ext4 promises: nothing is written for having been renamed, or for being some seconds old.
        run("mount", "-o", "loop,discard,data=writeback,noauto_da_alloc,commit=3600", self.image, self.path)

    def unmount(self):
        assert until(lambda: subprocess.run(["umount", self.path], check=False, capture_output=True).returncode == 0, 20)

    def wipe(self):
        self.unmount()
        os.remove(self.image)
        self.format()

    def lose_power(self):
        with open(f"{self.path}/unsynced", "w") as witness:
            witness.write("This is never synced.")
            witness.flush()
            fcntl.ioctl(witness, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))

    def power_up(self):
        self.unmount()
        self.mount()
        with contextlib.suppress(FileNotFoundError):
            with open(f"{self.path}/unsynced") as witness:
                assert "never" not in witness.read(), "the power cut has lost nothing"
            os.remove(f"{self.path}/unsynced")

    def fill(self, bytes_left):
        with open(f"{self.path}/ballast", "ab") as file, contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(self.path).free - bytes_left + file.tell())

    def empty(self):
        os.remove(f"{self.path}/ballast")

    def arm(self, kind, operations):
        self.let_go()
        self.trap[4:32] = struct.pack("i24s", operations, kind.encode())
        self.trap[:4] = struct.pack("i", ARMED)

    def let_go(self):
        self.trap[:4] = struct.pack("i", IDLE)

    def stage(self):
        """Where a thread is being held, if one is."""
        return self.trap[:4] == struct.pack("i", HOLDING) and self.trap[32:].partition(b"\0")[0].decode()


class Stages:
    def __init__(self, trial):
        self.trial, self.cluster, self.draw, self.met = trial, trial.cluster, trial.draw, collections.defaultdict(collections.Counter)
        self.disks, self.is_armed = {}, False

    def move_to_disks(self):
        self.cluster.kill(*self.cluster.nodes())
        self.disks = {name: Disk(self.cluster.data(name)) for name in self.cluster.nodes()}
        run("cc", "-shared", "-fPIC", "-o", f"{self.cluster.dir}/trap.so", f"{os.path.dirname(__file__)}/trap.c")
        os.environ["LD_PRELOAD"] = f"{self.cluster.dir}/trap.so"
        self.cluster.start(*self.disks)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        os.environ.pop("LD_PRELOAD", None)
        for disk in self.disks.values():
            subprocess.run(["umount", "--lazy", disk.path], check=False)
        if not os.environ.get("KEEP"):
            shutil.rmtree(f"{self.cluster.dir}/data", ignore_errors=True)
        for name, stages in sorted(self.met.items()):
            say(f"{name} met {dict(sorted(stages.items()))}")

    def arm(self):
        """It is armed all the time, so that a short conversion does not pass between two upheavals."""
        self.is_armed = True
        for disk in self.disks.values():
            disk.arm(self.draw.choice(KINDS), self.draw.randrange(MOST_OPERATIONS))

    def let_go(self):
        for disk in self.disks.values():
            disk.let_go()

    def held(self):
        return {name: stage for name, disk in self.disks.items() if (stage := disk.stage())}

    def strike(self, name):
        if not self.is_armed:
            self.arm()
        until(self.held, 40, 0.05)
        until(lambda: len(self.held()) == 3, 2, 0.05)
        held = self.held()
        node = self.draw.choice(list(held or self.disks))
        say(f"{name} ({node}) at {held}")
        self.met[name].update(held.values() if name in ("power-cut", "crash", "full-disks", "pin", "unpin") else [held.get(node, "none")])
        getattr(self, name.replace("-", "_"))(node)
        self.arm()

    def restart(self, *names):
        for name in names:
            self.disks[name].let_go()
        self.cluster.start(*names)

    def cut(self, *names):
        for name in names:
            self.disks[name].lose_power()
        self.cluster.kill(*names)
        for name in names:
            self.disks[name].power_up()
        self.restart(*names)

    def power_cut(self, _):
        self.cut(*self.disks)

    def one_power_cut(self, node):
        self.cut(node)

    def crash(self, _):
        """The next process finds what was never synced, and then the power goes."""
        self.cluster.kill(*self.disks)
        self.restart(*self.disks)
        time.sleep(self.draw.random() * 2)
        self.cut(*self.disks)

    def full_disk(self, *names):
        left = self.draw.choice([0, 0, 1 << 20, 6 << 20, 40 << 20])
        for name in names:
            self.disks[name].fill(left)
            self.disks[name].let_go()
        time.sleep(self.draw.choice([2, 8]))
        if self.draw.random() < 0.3:
            self.cut(*names)
            time.sleep(3)
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                self.disks[name].empty()
        # The manual lets a node fail on a disk that another program has filled.
        time.sleep(1)
        self.restart(*(name for name in names if not self.cluster.pid(name)))

    def full_disks(self, _):
        self.full_disk(*self.disks)

    def pin(self, _):
        self.trial.open_pin()
        time.sleep(self.draw.choice([0, 8]))

    def unpin(self, _):
        self.trial.close_pins()
        time.sleep(self.draw.choice([0, 8]))

    def wipe_peer_of(self, node):
        peer = self.draw.choice([name for name in self.disks if name != node])
        self.cluster.kill(peer)
        self.disks[peer].wipe()
        return peer

    def copy(self, node):
        self.restart(self.wipe_peer_of(node))
        time.sleep(self.draw.choice([1, 6]))

    def cut_copy(self, node):
        """The source's merge goes on while the copy stands, and then the copy loses power."""
        peer = self.wipe_peer_of(node)
        self.disks[peer].arm("copy", self.draw.randrange(60))
        self.cluster.start(peer)
        until(self.disks[peer].stage, 15, 0.05)
        for name in self.disks.keys() - {peer}:
            self.disks[name].let_go()
        time.sleep(3)
        self.cut(peer)

    def repair(self, node):
        """A file of the node that is being held is cut short under it."""
        self.trial.damaged.add(node)
        with contextlib.suppress(FileNotFoundError):
            path = self.draw.choice(glob.glob(f"{self.cluster.data(node)}/group-*/store/*.terms"))
            os.truncate(path, os.path.getsize(path) // 2)
        self.disks[node].let_go()
        time.sleep(5)
        # It finds the damage now at the latest.
        self.cluster.kill(node)
        self.restart(node)

    def salvage(self, node):
        """All lose power, and a backup is made of one member's directory and one peer's."""
        with self.trial.writing:
            for disk in self.disks.values():
                disk.lose_power()
            self.cluster.kill(*self.disks)
            for disk in self.disks.values():
                disk.power_up()
            left = [self.cluster.data(name) for name in (node, self.draw.choice(sorted(self.disks.keys() - {node})))]
            done = self.cluster.cli("salvage", backup := f"{self.cluster.dir}/salvage-{len(self.trial.writes)}", *left, "--accept-loss", timeout=600)
            assert done.returncode == 0, done.stderr
            self.trial.backups.append((backup, dict(self.trial.shop.listings)))
            self.restart(*self.disks)
