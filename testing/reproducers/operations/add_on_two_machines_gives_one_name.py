#!/usr/bin/env python3
"""`cluster add` on all machines at once gives two nodes in each zone one name, and says "done" on all.

Each takes the first name that the status does not show (`cluster/change.rs`, `add`). One twin is refused, and waits with an empty
directory, while its command sees the other serve and exits 0. After a power cut, if those machines come back first, the empty twins
take the names in all three zones. The nodes that have the data are turned away for good, and the cluster stays red.
CONTROL=1 runs the commands one after another.
"""
from rig import *

HOSTS = [f"127.0.0.{n}" for n in range(1, 7)]


class Machine(Cluster):
    def __init__(self, first, host):
        self.binary, self.port, self.host, self.dir = first.binary, first.port, host, f"{first.dir}/{host}"

    def begin(self, *words):
        return subprocess.Popen([self.binary, "cluster", *words, "--dir", self.dir], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def added(self):
        return list(self.nodes())[1:]


class Site(Cluster):
    def up(self):
        self.machines = [Machine(self, host) for host in HOSTS]
        flags = "--port", str(self.port), "--memory", "1G", "--machines", ",".join(HOSTS)
        for up in [it.begin("up", *flags, "--machine", it.host) for it in self.machines]:
            assert up.wait(120) == 0, up.stderr.read()


def scenario(machines):
    c = machines[0]
    c.must("POST", "/_bulk", [line for n in range(1000) for line in ({"index": {"_index": "shop", "_id": str(n)}}, {"n": n})])
    adds = []
    for machine in machines:
        adds.append(machine.begin("add"))
        if os.environ.get("CONTROL"):
            adds[-1].wait(120)
    codes = [add.wait(120) for add in adds]
    added = [name for machine, code in zip(machines, codes) if code == 0 for name in machine.added()]
    say("the commands exited", codes, "having added", added, "and the cluster has", sorted(c.states()))
    assert until(c.is_green, 30)
    is_empty = lambda machine: any(not os.path.exists(f"{machine.data(name)}/identity") for name in machine.added())
    early = [machine for machine in machines if is_empty(machine)]
    members = [machine for machine in machines[:3] if machine not in early]

    say("a power cut; the machines come back within 5 s of each other")
    for machine in machines:
        machine.kill(*machine.nodes())
    for machine in early:
        machine.start(*machine.nodes())
    for machine in members:
        machine.start(list(machine.nodes())[0])
    time.sleep(5)
    for machine in machines:
        machine.start(*(name for name in machine.nodes() if not machine.pid(name)))
    is_whole = until(lambda: c.ask("GET", "/shop/_count")[1].get("count") == 1000 and c.takes_writes(), 45)
    wrong = []
    if len(set(added)) < len(added):
        wrong.append(f"{len(added)} commands said done, for the nodes {sorted(set(added))}")
    if not is_whole:
        turned_away = [line[line.index("this node"):] for it in machines for name in it.added() for line in it.log(name).splitlines() if "been replaced" in line and "this node" in line]
        reasons = {node["name"]: node.get("reason", node["state"]) for node in c.status()["nodes"] if node["state"] != "serving"}
        wrong.append(f"45 s after the power cut a count gets {c.ask('GET', '/shop/_count')[0]}. {turned_away} {reasons}")
    return "; ".join(wrong)


def body(site):
    try:
        return scenario(site.machines)
    finally:
        for machine in site.machines:
            machine.kill(*machine.nodes())


Site(23300).attack(body)
