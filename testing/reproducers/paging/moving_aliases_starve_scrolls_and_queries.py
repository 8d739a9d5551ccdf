#!/usr/bin/env python3
"""With no fault, a scroll of a pattern gets a 503 while its aliases move in every epoch. So does an update by a query whose
index is replaced in every epoch.

Promised (65): requests succeed.
Cause: each begins again when what it has pinned is no longer what its name means, and falls into step with the changes.
Control: the same requests before the changes begin.
"""
import itertools, threading
from rig import *

INDEXES, MOVERS = 100, 4


def body(c):
    def beside(streams, path):
        """The statuses of requests that are sent for as long as the streams of switches go on, or until one is starved."""
        c.must("POST", path + "timeout=30s")
        statuses, is_over = [], threading.Event()

        def switch(stream):
            for actions in itertools.takewhile(lambda _: not is_over.is_set(), stream):
                c.ask("POST", "/_aliases?timeout=30s", {"actions": actions}, via="b1")

        threads = [threading.Thread(target=switch, args=[stream]) for stream in streams]
        for thread in threads:
            thread.start()
        end = time.time() + 15
        while threads[0].is_alive() and time.time() < end and not {429, 503} & set(statuses):
            statuses.append(c.ask("POST", path + "timeout=1s", via="c1")[0])
        is_over.set()
        for thread in threads:
            thread.join()
        say(path, statuses[-10:])
        return statuses

    def moves(name):
        return ([alias("remove", n % INDEXES, name), alias("add", (n + 1) % INDEXES, name)] for n in itertools.count())

    alias = lambda verb, n, name: {verb: {"index": f"shop-{n}", "alias": name}}
    names = [f"live-{n}" for n in range(MOVERS)]
    c.must("POST", "/_bulk?timeout=60s", [line for n in range(INDEXES) for line in ({"index": {"_index": f"shop-{n}"}}, {})])
    c.must("POST", "/_aliases?timeout=30s", {"actions": [alias("add", 0, name) for name in ["shop", *names]]})
    replacements = ([alias("add", n + 1, "shop"), {"remove_index": {"index": f"shop-{n}"}}] for n in range(INDEXES - 1))
    cases = {"a scroll": (map(moves, names), "/live-*/_search?scroll=1s&"), "an update by a query": ([replacements], "/shop/_update_by_query?")}
    failed = [name for name, case in cases.items() if {429, 503} & set(beside(*case))]
    return failed and f"a timeout for {' and for '.join(failed)}"


Cluster(25800, "--memory", "1G").attack(body)
