#!/usr/bin/env python3
"""Ctrl-C while `cluster up` starts its nodes leaves one running with an empty pid file. No command can stop that one.

Promised: `cluster down` is to "Stop every node"; cluster/process.rs: "A process that cannot be found again must not be left running".
Cause: crates/epochal/src/cluster/process.rs, `spawn`, writes the pid only after the child runs, in a process group of its own.
CONTROL=1 interrupts the command once all of its nodes have been started.
"""
from rig import *


def processes(c):
    def is_ours(pid):
        try:
            return f"{c.dir}/config/" in open(f"/proc/{pid}/cmdline").read()
        except OSError:
            return False

    return [int(pid) for pid in os.listdir("/proc") if pid.isdigit() and is_ours(pid)]


def scenario(c):
    for attempt in range(1, 11):
        assert c.command("down").returncode == 0
        up = subprocess.Popen([c.binary, "cluster", "up", "--dir", c.dir], stdout=subprocess.DEVNULL, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
        until(lambda: c.pid("c2" if os.environ.get("CONTROL") else "b1"), 30, 0.0005)
        up.send_signal(signal.SIGINT)
        up.wait(60)
        time.sleep(0.5)
        if len(processes(c)) > sum(bool(c.pid(name)) for name in c.nodes()):
            down = c.command("down")
            say(f"after attempt {attempt}, `down` exited", down.returncode, down.stderr.strip())
            pids = [node["pid"] for node in c.nodes().values()]
            return processes(c) and f"a node outlives `cluster down`, and the pids in cluster.json are {pids}"


def body(c):
    try:
        return scenario(c)
    finally:
        for pid in processes(c):
            os.kill(pid, signal.SIGKILL)


Cluster(23560, "--nodes", "6", "--memory", "1G").attack(body)
