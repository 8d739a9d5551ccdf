#!/usr/bin/env python3
"""A client that has stopped waiting for `100 Continue` has its connection reset, in place of being told that nothing was applied.

Clients send the body after a second without an answer. Here the gateway is paused for two, and then refuses the bulk unread.
Promise 70: a running gateway answers every request. A lost connection leaves the outcome unknown.
Cause: `Upload::drop` in crates/http/src/body.rs reads the rest of a refused body only if there was no `Expect`, or it has asked for the body.
Control: the same bulk without `Expect` is sent whole, and gets its 503.
"""
import threading
from plain_sockets import *
from rig import *

BULK = lines({"index": {}}, {"title": "x" * 1000}) * 16_000


def outcome(c, **headers):
    link = Link(c)
    c.signal("a1", signal.SIGSTOP)
    threading.Timer(2, c.signal, ("a1", signal.SIGCONT)).start()
    link.send(request("POST", "/shop/_bulk?timeout=300ms", BULK, **headers)[: -len(BULK)])
    time.sleep(1)
    try:
        link.send(BULK)
    except OSError as error:
        return repr(error)
    return link.answer()[0]


def body(c):
    control = outcome(c)
    assert control == 503, f"the control failed: {control}"
    trial = outcome(c, Expect="100-continue")
    return trial != 503 and f"with Expect, the client got {trial}"


Cluster(12440, "--memory", "4G").attack(body)
