#!/usr/bin/env python3
"""A gateway that is cut off from the data nodes, but still reaches the coordinator, keeps its task. No other gateway resumes it.

Promised (179, 243; docs/api.md, Tasks): "If its gateway dies or is cut off, another resumes it about five seconds later."
Cause: `heartbeat` (crates/jobs/src/run.rs) renews the lease although every step fails. Only the continuous backup lets go of it.
Control: CONTROL=1 cuts the gateway off from the members too. LONG=1 waits eleven minutes, by when the task has failed half done.
It needs root, `unshare`, `ip` and `nft`, and uses a network namespace of its own.
"""
import os, sys
if not os.environ.get("HALF_CUT"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "HALF_CUT": "1"})
from rig import *

ROLES = {zone + number: roles for zone in "abc" for number, roles in (("1", "coordinator"), ("2", "documents,terms"), ("3", "gateway"))}
IP = {name: f"127.0.1.{place + 1}" for place, name in enumerate(ROLES)}


class Apart(Cluster):
    def up(self):
        subprocess.run("ip link set lo up", shell=True, check=True)
        seeds, self.processes = ",".join(f"{IP[zone + '1']}:{self.port + 1}" for zone in "abc"), []
        for name, roles in ROLES.items():
            flags = f"node --name {name} --zone {name[0]} --roles {roles} --listen {IP[name]}:{self.port + 1} --seeds {seeds} --memory 1G --threads 2 --dir {self.data(name)}"
            flags += f" --http {IP[name]}:{self.port}" * (roles == "gateway") + " --found 9" * (roles == "coordinator")
            # Its group tells the packets of a3 from the others'.
            self.processes.append(subprocess.Popen([self.binary, *flags.split()], stderr=open(f"{self.dir}/{name}.log", "w"), group=5000 + (name == "a3")))

    def nodes(self):
        return {name: {"url": f"http://{ip}:{self.port}"} for name, ip in IP.items()}


def play(c):
    assert until(lambda: c.takes_writes("a3") and c.is_green("b3"), 60)
    c.must("POST", "/shop/_bulk?timeout=60s", [it for n in range(1000) for it in ({"index": {"_id": n}}, {"price": 10})], via="b3")
    path = "/shop/_update_by_query?wait_for_completion=false&scroll_size=100&requests_per_second=100"
    task = c.must("POST", path, {"script": "ctx._source.price += 1"}, via="a3")["task"]
    look = lambda: c.must("GET", f"/_tasks/{task}", via="b3")
    assert until(lambda: look()["task"]["status"]["updated"] >= 200, 30, 0.05)
    rules = "".join(f"meta skgid 5001 ip daddr {ip} tcp dport {c.port + 1} drop\n" for name, ip in IP.items() if name[1] == "2" or os.environ.get("CONTROL"))
    subprocess.run(["nft", "-f", "-"], input="table ip cut { chain out { type filter hook output priority 0;\n" + rules + "}\n}\n", text=True, check=True)
    began = time.time()
    until(lambda: look()["completed"], 700 if os.environ.get("LONG") else 60, 1)
    assert until(lambda: c.takes_writes("b3") and c.takes_writes("c3"), 10)
    seen, raised = look(), c.must("POST", "/shop/_count", {"query": {"term": {"price": 11}}}, via="b3")["count"]
    say(f"{time.time() - began:.0f} s after the cut: completed={seen['completed']}, {raised} of 1000 updated", seen.get("error", ""))
    return raised != 1000 and "no other gateway has resumed the task, though both serve"


def body(c):
    try:
        return play(c)
    finally:
        for process in c.processes:
            process.kill()
            process.wait()


Apart(10300).attack(body)
