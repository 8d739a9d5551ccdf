#!/usr/bin/env python3
"""A node that catches up keeps to --memory, and so do its peers while it is frozen or down. This holds.

Promised: `--memory` "is the anonymous memory that a node keeps to" (docs/overload.md).

No share of the budget covers catching up, or the queues of consensus. So nodes with the least budget are sent bulks as fast
as they take them, and a change of the catalog of 300 KB after another, while one is frozen, and again while it is down.
"""
import itertools, threading
from rig import *

BUDGET, AWAY = 768 << 20, int(os.environ.get("AWAY", 20))


def body(cluster):
    is_over, numbers, written, most = threading.Event(), itertools.count(), [0], dict.fromkeys(cluster.nodes(), 0)

    def load():
        while not is_over.is_set():
            listing = lambda n: {"title": " ".join(f"w{n * step % 100_000}" for step in range(1, 40))}
            lines = [it for n in itertools.islice(numbers, 2000) for it in ({"index": {}}, listing(n))]
            written[0] += 2000 * (cluster.ask("POST", "/shop/_bulk?timeout=20s&filter_path=errors", lines)[0] == 200)

    def change():
        for number in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
            template = {"index_patterns": ["none"], "template": {"mappings": {"properties": {f"{n:0250}": {"type": "long"} for n in range(number % 2, 600)}}}}
            cluster.ask("PUT", "/_index_template/t", template, via="b1")

    def measure():
        while not is_over.wait(0.02):
            most.update({name: max(bytes, cluster.memory(name)) for name, bytes in most.items()})

    for work in (load, load, load, change, measure):
        threading.Thread(target=work, daemon=True).start()
    for leave, come_back in [
        (lambda: cluster.signal("c1", signal.SIGSTOP), lambda: cluster.signal("c1", signal.SIGCONT)),
        (lambda: cluster.kill("c1"), lambda: cluster.start("c1")),
    ]:
        leave()
        time.sleep(AWAY)
        come_back()
        time.sleep(2)
        has_caught_up = until(cluster.is_green, 2 * AWAY)
        say(f"{written[0]} documents, caught up: {has_caught_up}, most MB:", {name: bytes >> 20 for name, bytes in most.items()})
    is_over.set()
    return max(most.values()) > BUDGET and f"a node had {max(most.values()) >> 20} MB"


Cluster(27600, "--memory", "768M").attack(body)
