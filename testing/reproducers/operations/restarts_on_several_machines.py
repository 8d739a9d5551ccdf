#!/usr/bin/env python3
"""`cluster restart` on all machines at once may stop several zones for a moment, but must lose no write, and leave no node stopped."""
import threading
from rig import *

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


class Machine(Cluster):
    def __init__(self, first, host):
        self.binary, self.port, self.host, self.dir = first.binary, first.port, host, f"{first.dir}/{host}"

    def begin(self, *words):
        return subprocess.Popen([self.binary, "cluster", *words, "--dir", self.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


class Site(Cluster):
    def up(self):
        self.machines = [Machine(self, host) for host in HOSTS]
        flags = "--port", str(self.port), "--memory", "1G", "--nodes", "3", "--machines", ",".join(HOSTS)
        for up in [it.begin("up", *flags, "--machine", it.host) for it in self.machines]:
            assert up.wait(120) == 0


def scenario(machines):
    first, acknowledged, ended = machines[0], {}, threading.Event()

    def write(machine):
        via, number = next(iter(machine.nodes())), 0
        while not ended.wait(0.005):
            number += 1
            if machine.ask("PUT", f"/shop/_doc/{via}-{number}", {"n": number}, via=via)[0] == 201:
                acknowledged[f"{via}-{number}"] = time.time()

    writers = [threading.Thread(target=write, args=[machine], daemon=True) for machine in machines]
    for writer in writers:
        writer.start()
    for _ in range(10):
        time.sleep(1)
        say("the commands exited", [it.wait(120) for it in [machine.begin("restart") for machine in machines]])
        if not until(lambda: first.is_green() and first.takes_writes(), 30):
            return f"the cluster did not come back: {first.states()}"
    ended.set()
    for writer in writers:
        writer.join()
    times = sorted(acknowledged.values())
    say(len(times), f"writes, and none for {max(b - a for a, b in zip(times, times[1:])):.1f} s at the longest")
    ids = list(acknowledged)
    pages = (first.must("POST", "/shop/_mget", {"ids": ids[at:at + 1000]})["docs"] for at in range(0, len(ids), 1000))
    lost = [document["_id"] for page in pages for document in page if not document["found"]]
    return lost and f"acknowledged writes are lost: {lost[:10]}"


def body(site):
    try:
        return scenario(site.machines)
    finally:
        for machine in site.machines:
            machine.kill(*machine.nodes())


Site(23400).attack(body)
