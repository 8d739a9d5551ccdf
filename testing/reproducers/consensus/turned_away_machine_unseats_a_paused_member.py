#!/usr/bin/env python3
"""An old machine with an empty disk, which nobody can reach and which may not register, takes the seat of a successor that pauses.

c1 is replaced under its DNS name. The old machine boots with an empty disk, and is turned away. Then a1 dies, and the new c1 pauses for three seconds.
b1 and c1 have never restarted, and have every write. But they serve nothing until a1 is back, even once the old machine is off.

Promised (docs/changing-a-cluster.md): the old machine "is turned away, with any disk, and with an empty one it waits while the new one is down".
With one replica of each set out of action, requests succeed (API.md). Only a member that restarts has to wait for a lost zone (docs/guarantees.md).
Cause: `Knock` in `consensus/inbox.rs` gives the seat to whoever asks if its holder is silent for 250 ms. Unlike a registration, it does not ask that the claimant
answer at the address. `hear_without_vacant` makes that claim to b1 alone, and the successor cannot claim the seat back without a1.
Control (CONTROL=1): the old machine stays off.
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
    if not os.environ.get("CONTROL"):
        c.wipe("c1")
        c.start("c1")
    time.sleep(4)
    c.kill("a1")
    assert until(lambda: c.takes_writes("b1"), 15), "b1 and the new c1 did not carry on"
    time.sleep(3)
    c.signal("new", signal.SIGSTOP)
    time.sleep(3)
    c.signal("new", signal.SIGCONT)
    c.kill("c1")
    if not until(lambda: c.takes_writes("b1"), 50):
        obstacles = c.status("b1").get("obstacles")
        c.start("a1")
        say("with a1 back, writes resume:", until(lambda: c.takes_writes("b1"), 30))
        return f"no write for 50 s after the pause: {obstacles}"


Machines(["a1", "b1", "c1"]).attack(body)
