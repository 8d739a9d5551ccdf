#!/usr/bin/env python3
"""During an upgrade under writes, members change builds both ways, move and are replaced, in a random order. Their disks are 70% full.

PREVIOUS is b6cd905b, and 1578a5ae will do too. SEED gives another order.
Promised (docs/upgrading.md): "until then any node can go back". (docs/changing-a-cluster.md, Replacing): a member may move with its disk, or be replaced
at any address, and the running nodes learn of it by themselves.
After each step every gateway must take writes. At last the upgrade is finished, and every acknowledged write must be there. It passes, and is kept as a check.
"""
import random
import threading

from ops_common import *

if not os.environ.get("HAS_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})

STEPS, DISK = 14, 1 << 30


class FullNodes(Nodes):
    def data(self, name):
        return f"{self.dir}/{name}/data"

    def mount(self):
        for name in self.roles:
            os.mkdir(disk := f"{self.dir}/{name}")
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK}", "tmpfs", disk], check=True)
            subprocess.run(["fallocate", "-l", str(DISK * 7 // 10), f"{disk}/ballast"], check=True)

    def __exit__(self, *why):
        self.kill(*self.roles)
        subprocess.run(["umount", "--lazy", *(f"{self.dir}/{name}" for name in self.roles)])
        super().__exit__(*why)


def body():
    dice, acknowledged, is_over = random.Random(int(os.environ.get("SEED", 1))), [], threading.Event()

    def write(name):
        while not is_over.wait(0.1):
            status, answer = c.ask("POST", "/shop/_doc?timeout=2s", {"title": "oak table"}, via=name)
            if status == 201:
                acknowledged.append(answer["_id"])

    def step(name, binary, moves, is_emptied):
        c.stop(name)
        if moves:
            c.move(name)
        if is_emptied:
            c.wipe(name)
        c.start(name, binary=binary)
        what = f"{name} {'moved' * moves} {'was emptied' * is_emptied} with the {'new' if binary == NEW else 'old'} build"
        say(what)
        if not until(lambda: all(c.is_green(it) and c.takes_writes(it) for it in THREE), 60):
            return f"after {what}: {[c.states(it) for it in THREE]}"

    with FullNodes(binary=previous()) as c:
        c.mount()
        c.up()
        c.must("PUT", "/shop")
        for name in THREE:
            threading.Thread(target=write, args=[name], daemon=True).start()
        walk = [(dice.choice(list(THREE)), dice.choice([NEW, previous()]), dice.random() < 0.5, dice.random() < 0.3) for _ in range(STEPS)]
        for it in walk + [(name, NEW, False, False) for name in THREE]:
            if stuck := step(*it):
                return stuck
        c.finish()
        stuck = step("a1", NEW, True, False)
        is_over.set()
        documents = c.must("POST", "/shop/_mget?_source=false", {"ids": acknowledged[:10_000]})["docs"]
        lost = [it["_id"] for it in documents if not it["found"]]
        say(len(documents), "writes were acknowledged")
        return stuck or lost and f"{len(lost)} acknowledged writes are lost"


judge(body)
