#!/usr/bin/env python3
"""A gateway is paused for 5 s while a large write without a key arrives. Its client goes on using that connection, and a keyed write
that it sends long afterwards gets a 503 from a healthy cluster. `bb576157` applied it.

Promised: only a copy that is held up gets that 503 (219), and a program keeps working (214).
Cause: the date of a socket that was left full stands until its client pauses, in crates/http/src/dating.rs.
Control: the same on a connection that was idle during the pause.
"""
import threading
from rig import *


def answer(link):
    reply = link.getresponse()
    reply.read()
    return reply.status


def body(c):
    c.must("PUT", "/shop?timeout=30s", {"mappings": {"dynamic": False}})
    control, full = links = [http.client.HTTPConnection(c.nodes()["a1"]["url"].split("//")[1]) for _ in range(2)]
    for link in links:
        link.connect()
    headers = {"Content-Type": "application/json"}
    c.signal("a1", signal.SIGSTOP)
    threading.Timer(5, c.signal, ("a1", signal.SIGCONT)).start()
    full.request("PUT", "/shop/_doc/large?timeout=30s", json.dumps({"text": "x" * 2_000_000}), headers)
    assert answer(full) == 201
    for link in links * 60:
        link.request("GET", "/shop/_count")
        assert answer(link) == 200
        time.sleep(0.15)
    for id, link in enumerate(links):
        link.request("PUT", f"/shop/_doc/{id}", "{}", {**headers, "Idempotency-Key": f"order-{id}"})
    assert answer(control) == 201, "the control failed"
    status = answer(full)
    return status != 201 and f"18 s after the pause, a new keyed write got a {status}"


Cluster(10600, "--memory", "1G").attack(body)
