#!/usr/bin/env python3
"""While one bulk of tens of megabytes is applied, another client's small write with a `timeout` of 2 s times out.

Promised (contract, Failures): no request, however costly, stops other clients' writes.
Cause: all items of a bulk share an epoch, and epochs are applied in order. So a write
that is sealed after the bulk waits for the whole of it. How long that is depends on the machine.
Control: the same writes before the bulk.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *

DOCUMENTS = 700_000


def body(c):
    def write(timeout):
        began = time.time()
        return c.ask("PUT", f"/canary/_doc/1?timeout={timeout}", {"n": 1}, via="c1")[0], time.time() - began

    assert until(c.takes_writes, 30), "the control failed"
    c.must("PUT", "/shop?timeout=30s", {"mappings": {"properties": {"title": {"type": "text"}}}})
    bulk = "".join('{"index":{}}\n{"title":"oak table %d w%d x%d"}\n' % (n, n * 7, n * 13) for n in range(DOCUMENTS))
    with ThreadPoolExecutor(64) as pool:
        theirs = pool.submit(c.ask, "POST", "/shop/_bulk?timeout=60s&filter_path=errors", bulk)
        hasty, patient = [], []
        while not theirs.done():
            hasty.append(pool.submit(write, "2s"))
            patient.append(pool.submit(write, "30s"))
            time.sleep(0.25)
    longest = max(it.result()[1] for it in patient)
    say(f"a bulk of {len(bulk) >> 20} MB got {theirs.result()[0]}, and a write beside it took up to {longest:.1f} s")
    if failed := sum(it.result()[0] in (500, 503, 504) for it in hasty):
        return f"{failed} of a bystander's {len(hasty)} writes timed out"


Cluster(25420).attack(body)
