#!/usr/bin/env python3
"""After all nodes are killed under costly writes, no write succeeds until they have done many seconds of that work again.

Trigger: updates by a costly script, which store next to nothing, keep the partitions busy for LOAD seconds.
Cause: a replica applies again all that came after its checkpoint. It began one only when a memtable was full, or about 20 s old.
The verdict goes by the share of the load's CPU time that is spent again, so that it does not depend on the machine's speed.
"""
import threading

from ops_common import *

LOAD = 24
SCRIPT = "int sum = 0; for (int i = 0; i < 3000; i++) { sum += i % 7 } ctx._source.n = sum"


def cpu_seconds(c):
    def ticks(name):
        with open(f"/proc/{c.pid(name)}/stat") as stat:
            return sum(map(int, stat.read().rpartition(") ")[2].split()[11:13]))

    return sum(map(ticks, c.processes)) / os.sysconf("SC_CLK_TCK")


def body():
    with Nodes() as c:
        c.up()
        c.must("POST", "/shop/_bulk", [line for n in range(1000) for line in ({"index": {"_id": str(n)}}, {"n": 0})])
        updates = [line for n in range(1000) for line in ({"update": {"_id": str(n)}}, {"script": SCRIPT})]
        before, end = cpu_seconds(c), time.time() + LOAD

        def load():
            while time.time() < end:
                c.ask("POST", "/shop/_bulk?filter_path=errors", updates)

        for _ in range(4):
            threading.Thread(target=load, daemon=True).start()
        time.sleep(LOAD)
        of_load, names = cpu_seconds(c) - before, list(c.processes)
        c.kill(*names)
        c.start(*names)
        began = time.time()
        assert until(c.takes_writes, 90)
        again = cpu_seconds(c)
        say(f"a write succeeded after {time.time() - began:.1f} s, and {again:.0f} s of CPU; the load took {of_load:.0f} s of CPU")
        return again > 0.6 * of_load and f"{again / of_load:.0%} of the load's work was done again"


judge(body)
