#!/usr/bin/env python3
"""A switch that finds no room because of ANOTHER index's edits delays every write to its own quiet source by a second, to no avail.

Promised (83): no request stops other clients' writes. The brake is for a source whose own edits keep the switch from ending.
Cause: `advance` (crates/jobs/src/live/mod.rs) asks for `Brake::after_stall` whoever has taken the room, and goes on so for up to ten minutes.
Control (CONTROL=1): documents of 30 KB, which make no large slice.
"""
import statistics, threading
from rig import *


def body(c):
    for index in "shop", "other":
        c.must("PUT", f"/{index}", {"mappings": {"dynamic": False}})
    c.must("PUT", "/other/_doc/edited", {"photo": "A" * 100_000})
    for n in range(5):
        c.must("PUT", f"/shop/_doc/{n}", {"photo": "A" * (30_000 if os.environ.get("CONTROL") else 100_000)})
    end = time.time() + 40

    def flood(client):
        while time.time() < end:
            c.ask("POST", "/other/_update/edited", {"doc": {"n": [client, time.time()]}})
            time.sleep(0.05)

    def median_write():
        times = []
        for _ in range(5):
            began = time.time()
            c.must("PUT", "/shop/_doc/small", {"at": began}, via="c1")
            times.append(time.time() - began)
        return statistics.median(times)

    for client in range(100):
        threading.Thread(target=flood, args=[client], daemon=True).start()
    time.sleep(8)
    before = median_write()
    switch = {"source": {"index": "shop"}, "dest": {"index": "shop-1"}, "delete_source": True}
    task = c.must("POST", "/_reindex/_switch?wait_for_completion=false", switch, via="b1")["task"]
    time.sleep(24)
    during, state = median_write(), c.must("GET", f"/_tasks/{task}", via="c1")
    say(outcome := f"a write to shop took {before:.2f} s before the switch and {during:.2f} s later; completed: {state['completed']}")
    time.sleep(max(0, end + 1 - time.time()))
    return during > before + 0.8 and not state["completed"] and outcome


Cluster(12600, "--memory", "768M").attack(body)
