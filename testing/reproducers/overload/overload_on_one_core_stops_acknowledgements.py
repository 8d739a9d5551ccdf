#!/usr/bin/env python3
"""Three nodes on one core, offered far more searches and edits than they can do, acknowledge no write for seconds.

Promised (docs/overload.md): an overload gives 429s, and the rest is served. "Searches cannot keep a node from applying epochs."
Cause: searches keep a dozen threads runnable, beside which a commit of the coordinator takes a second. Once no write ends
within its timeout, the gateways take that for a stall and not for an overload, and so refuse too few.
Control: the same edits from a few clients, without the searches.
"""
import random
from search_flood import *

MAX_GAP = 2


def longest_gap(c, clients, seconds):
    def edit(via):
        while time.time() < end:
            lines = [it for _ in range(20) for it in ({"update": {"_id": random.randrange(DOCUMENTS)}}, {"doc": {"serials": time.time_ns()}})]
            status, _ = c.ask("POST", "/shop/_bulk?filter_path=errors", lines, via=via)
            statuses[status] += 1
            acknowledged.append(time.time()) if status == 200 else time.sleep(0.05)

    acknowledged, statuses, end = [time.time()], collections.Counter(), time.time() + seconds
    threads = [threading.Thread(target=edit, args=[("a1", "b1", "c1")[number % 3]]) for number in range(clients)]
    [it.start() for it in threads], [it.join() for it in threads]
    times = sorted([it for it in acknowledged if it < end] + [end])
    gap = max(later - earlier for earlier, later in zip(times, times[1:]))
    say(f"{clients} clients got {dict(statuses)}, and no acknowledgement for up to {gap:.1f} s")
    return gap


def body(c):
    os.sched_setaffinity(0, CORES[1:] or CORES)
    assert all(fill(c)) and longest_gap(c, 3, 3) < MAX_GAP, "the control failed"
    with flood(c, lambda: COSTLY):
        gap = longest_gap(c, 900, 30)
    return gap > MAX_GAP and f"no write was acknowledged for {gap:.1f} s"


CORES = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, CORES[:1])
Cluster(19340, "--memory", "2G").attack(body)
