#!/usr/bin/env python3
"""A scroll of an alias gets a 503, with no fault, while that alias is switched again and again and each old index is deleted.

Promised: "With any one replica of each group out of action, requests succeed" (the contract).

What happens: the pin ends with its index before the first page is read, so the scroll begins again. Its attempts fall into step with the
switches, and it runs out of time.

CONTROL=1 sends ordinary searches, and exits 0.
"""
import threading
from rig import *

INDEXES = 500


def body(c):
    c.must("PUT", "/shop-0", {"aliases": {"shop": {}}})
    for n in range(1, INDEXES):
        c.must("PUT", f"/shop-{n}", {})
    wrong, times, is_over = [], [], threading.Event()

    def reader():
        while not is_over.is_set():
            began = time.time()
            status, answer = c.ask("GET", "/shop/_search?timeout=2s" + ("" if os.environ.get("CONTROL") else "&scroll=1s"), via="c1")
            times.append(time.time() - began)
            if status != 200:
                wrong.append(answer)

    (thread := threading.Thread(target=reader)).start()
    try:
        for n in range(1, INDEXES):
            c.must("POST", "/_aliases", {"actions": [{"add": {"index": f"shop-{n}", "alias": "shop"}}, {"remove_index": {"index": f"shop-{n - 1}"}}]}, via="b1")
    finally:
        is_over.set()
        thread.join()
    say(f"{len(times)} scrolls, the slowest in {max(times):.2f} s")
    return wrong and f"{len(wrong)} scrolls of [shop] failed: {wrong[0]}"


Cluster(13200, "--nodes", "3", "--memory", "1G").attack(body)
