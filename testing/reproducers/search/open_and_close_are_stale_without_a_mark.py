#!/usr/bin/env python3
"""On the minority side, `_open` and `_close` with a `min_epoch` answer from a stale snapshot, and do not say so.

Promised (32, api.md): every response from such a snapshot has `Epochal-Stale: true`.
Cause: `open` and `close` in `http/manage/indexes.rs` drop the snapshot at which they looked the index up.
Control: `_mapping` is marked. A refusal passes.
"""
from rig import *


def body(c):
    def ask(method, endpoint):
        link = http.client.HTTPConnection(c.nodes()["a1"]["url"].split("//")[1], timeout=30)
        link.request(method, f"/shop/{endpoint}?min_epoch=0&timeout=1s")
        reply = link.getresponse()
        return reply.status, reply.getheader("Epochal-Stale")

    c.must("PUT", "/shop?timeout=60s", {})
    c.must("GET", "/shop/_count?timeout=30s")
    time.sleep(1)
    for name in ("b1", "c1"):
        c.signal(name, signal.SIGSTOP)
    # A process's threads stop one by one, and until they have, the answer may be a fresh one.
    threads = [f"/proc/{c.pid(name)}/task/{task}/stat" for name in ("b1", "c1") for task in os.listdir(f"/proc/{c.pid(name)}/task")]
    assert until(lambda: all(open(thread).read().rpartition(")")[2].split()[0] == "T" for thread in threads if os.path.exists(thread)), 2)
    assert ask("GET", "_mapping") == (200, "true"), "the control failed"
    unmarked = [endpoint for endpoint in ("_open", "_close") if ask("POST", endpoint) == (200, None)]
    return unmarked and f"no mark on {', '.join(unmarked)}"


Cluster(25900, "--memory", "1G").attack(body)
