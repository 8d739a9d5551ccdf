#!/usr/bin/env python3
"""Some of the minority side's answers do not say that they are stale, neither in the body nor in a header.

Promised (32, contract): it may answer a read with `min_epoch`, marked `"stale": true`.
Cause: `Reply::of_read` in `http/reply.rs` has a header only for the epoch, and these endpoints drop the `Snapshot`.
Control: `_doc` is marked. A refusal passes, and so does any header with `stale` in its name.
"""
from rig import *

PATHS = ["/shop/_source/1?", "/shop/_mapping?", "/shop/_settings?", "/shop/_alias?", "/shop/_field_caps?fields=*&", "/shop/_validate/query?"]


def body(c):
    def is_unmarked(path):
        link = http.client.HTTPConnection(c.nodes()["a1"]["url"].split("//")[1], timeout=10)
        link.request("GET", f"{path}min_epoch=0&timeout=1s")
        reply = link.getresponse()
        return reply.status == 200 and b'"stale":true' not in reply.read() and "stale" not in str(reply.headers).lower()

    c.must("PUT", "/shop/_doc/1?timeout=30s", {"n": 1})
    c.must("GET", "/shop/_count")
    time.sleep(1)
    for name in ("b1", "c1"):
        c.signal(name, signal.SIGSTOP)
    assert c.must("GET", "/shop/_doc/1?min_epoch=0")["stale"], "the control failed"
    if unmarked := [path.split("?")[0] for path in PATHS if is_unmarked(path)]:
        return f"no mark on {', '.join(unmarked)}"


Cluster(24480, "--memory", "1G").attack(body)
