#!/usr/bin/env python3
"""A machine that was replaced under its own DNS name starts again, and throws out its replacement, though nobody can reach it.

Promised (docs/changing-a-cluster.md): "If the old machine starts again later, it is turned away, with any disk."

What happens: c1 dies, and a new machine gets its DNS name and replaces it. The old one boots again, and registers. The replacement logs
"another process has registered as c1", and counts as no replica until it is restarted, even once the old machine is gone.
So the loss of one other node stops all writes. With EMPTY=1 the old machine has an empty disk, to the same effect.

Cause: `Roster::objection` (crates/coordinator/src/roster/mod.rs) knows a replaced machine only by its address, which both have.
Nothing checks that the process which answers at that address is the one that registers.

Control (CONTROL=1): the old machine stays down.
"""
from named_nodes import *


class Machines(NamedCluster):
    def start(self, *machines, found=False):
        for machine in machines:
            name = "c1" if machine == "new" else machine
            address, seeds = self.addresses[machine], ",".join(f"{it}.{DOMAIN}:9300" for it in self.names)
            flags = f"--name {name} --zone {name[0]} --roles gateway,documents,terms,coordinator --listen {address}:9300 --http {address}:9200"
            flags += f" --advertise {name}.{DOMAIN}:9300 --seeds {seeds} --memory 1G --threads 2 --insecure" + " --found 3" * found
            with open(f"{self.dir}/logs/{machine}.log", "a") as log:
                self.processes[machine] = subprocess.Popen([self.binary, "node", *flags.split(), "--dir", self.data(machine)], stderr=log)


def body(c):
    c.use_every_connection()
    c.kill("c1")
    c.addresses["new"] = c.records["c1"] = "127.0.1.9"
    c.start("new")
    assert until(lambda: c.takes_writes("new") and c.health() == "green", 40)
    time.sleep(2)
    if os.environ.get("EMPTY"):
        c.wipe("c1")
    if not os.environ.get("CONTROL"):
        c.start("c1")
    time.sleep(4)
    c.kill("c1")
    time.sleep(5)
    say("the old machine is down, and health is", health := c.health())
    c.kill("a1")
    if not until(lambda: c.takes_writes("b1"), 15):
        return f"health was {health}, and b1 and the new c1 take no writes without a1"


Machines(["a1", "b1", "c1"]).attack(body)
