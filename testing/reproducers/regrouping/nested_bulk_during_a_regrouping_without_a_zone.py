#!/usr/bin/env python3
"""With one zone out during a regrouping, a large bulk of nested documents once got a 503. This is that case, written again from its report.

Promised (docs/guarantees.md): with any one zone out of action requests succeed, also while the number of groups changes.
"""
import threading
from rig import *


def body(c):
    offers = {"type": "nested", "properties": {"seller": {"type": "keyword"}, "note": {"type": "text"}}}
    c.must("PUT", "/shop", {"mappings": {"properties": {"offers": offers}}})

    def bulk(first):
        document = lambda n: {"offers": [{"seller": f"s{(n + k) % 997}", "note": f"ships in {k} days from w{n % 89}"} for k in range(20)]}
        return [line for n in range(first, first + 4000) for line in ({"index": {"_id": str(n)}}, document(n))]

    for first in range(0, 60_000, 4000):
        c.must("POST", "/shop/_bulk?timeout=60s", bulk(first))
    threading.Thread(target=lambda: c.command("add", "--nodes", "6"), daemon=True).start()
    is_regrouping = lambda: c.status().get("groups", {}).get("regrouping")
    assert until(is_regrouping, 180), "no regrouping has begun"
    c.kill(*(name for name in c.nodes() if name.startswith("c")))
    for first in range(0, 40_000, 4000):
        assert first or is_regrouping(), "the regrouping was over too soon"
        began = time.time()
        status, answer = c.ask("POST", "/shop/_bulk?timeout=60s", bulk(first))
        say(status, f"after {time.time() - began:.1f} s, regrouping", is_regrouping())
        if status not in (200, 429):
            return f"a bulk of 4 MB got a {status}: {str(answer)[:300]}"


Cluster(20200).attack(body)
