#!/usr/bin/env python3
"""A draining gateway stops a large bulk, and exits in the middle of the answer, if the client has a link of 100 Mbit/s. Sent again, a part is stored twice.

Promised (docs/changing-a-cluster.md, Restarting): a request that would take over 7 seconds more "is told truly what has become of it".
Trigger: a SIGTERM for the gateway that is applying a bulk of 50 MB without ids. There is no fault.
Cause: http/src/draining.rs leaves three seconds between a request's deadline and the exit, whatever the size of its answer. That has some 250 bytes for each item
that there was no time for. A client that takes gzip (GZIP=1) is hit only at times: `Reply::into_response` does not compress once the deadline has passed.
Control: the same, with a client that reads as fast as it can.
"""
import gzip
import random

from rig import *

COUNT, BYTES_A_SECOND = 400_000, 12_500_000
GZIP = {"Accept-Encoding": "gzip"} if os.environ.get("GZIP") else {}


def restart(c, index, bulk, pace):
    c.must("PUT", f"/{index}", {"mappings": {"properties": {"text": {"type": "text"}}}})
    link = c.connect(timeout=120)
    link.request("POST", f"/{index}/_bulk", bulk, {"Content-Type": "application/json", **GZIP})
    assert until(lambda: c.must("GET", f"/{index}/_count", via="b1")["count"], 30, 0.05)
    c.signal("a1", signal.SIGTERM)
    began, reply, parts = time.time(), link.getresponse(), []
    first, length, encoding = time.time(), int(reply.getheader("Content-Length")), reply.getheader("Content-Encoding")
    try:
        while part := reply.read(1 << 16):
            parts.append(part)
            time.sleep(max(0, first + (len(parts) << 16) / pace - time.time()))
    except OSError:
        pass
    text = b"".join(parts)
    assert until(lambda: not c.pid("a1"), 35)
    c.start("a1")
    assert until(lambda: c.is_green() and c.takes_writes(), 120)
    stored = c.must("GET", f"/{index}/_count?timeout=60s")["count"]
    say(f"{index}: a {reply.status} after {first - began:.1f} s, with {len(text)} of {length} bytes, encoded as {encoding}. {stored} are stored")
    assert stored < COUNT, "the bulk is too quick on this machine; raise COUNT"
    if len(text) < length:
        return f"the answer broke off after {len(text)} of {length} bytes, and {stored} documents are stored"
    assert (gzip.decompress(text) if encoding else text).count(b'"created"') == stored


def body(c):
    words = ["".join(random.choices("abcdefghijklmnop", k=6)) for _ in range(50_000)]
    bulk = "".join(f'{{"index":{{}}}}\n{{"text":"{" ".join(random.choices(words, k=14))}"}}\n' for _ in range(COUNT)).encode()
    assert not restart(c, "control", bulk, float("inf")), "the control failed"
    for attempt in range(3):
        if defect := restart(c, f"shop{attempt}", bulk, BYTES_A_SECOND):
            return defect


Cluster(26060).attack(body)
