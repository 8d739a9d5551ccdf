#!/usr/bin/env python3
"""A draining gateway exits after some 25 s in the middle of a bulk's answer, though its client reads on steadily, at 40 KB a second.

Promised (docs/commands.md, Signals): the node stays while its client reads on, for up to five minutes in all.
Trigger: a SIGTERM, and a kept connection whose receive buffer Linux has grown to megabytes over earlier answers. No socket option is set.
Cause: `wait_for_answer` (http/src/draining.rs) gives up once the socket has sent nothing for 5 s. A receiver opens its window only
after a large part of its buffer has been read. A gateway that is not draining allows 30 s (http/src/write_timeout.rs).
Control: the same client gets the whole answer without the SIGTERM. It takes a minute and a half.
"""
import socket

from rig import *

ITEMS, BYTES_A_SECOND, SLOW_SECONDS = 250_000, 40_000, 35


def bulk(link, items):
    link.request("POST", "/shop/_bulk?timeout=60s", '{"index":{}}\n{}\n' * items, {"Content-Type": "application/json"})
    return link.getresponse()


def used_connection(c):
    """With a far larger buffer, even a gateway that is not draining gives up."""
    for _ in range(20):
        link = c.connect(timeout=120)
        for _ in range(6):
            bulk(link, 30_000).read()
            if 3 << 20 <= link.sock.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) <= 8 << 20:
                return link
    raise AssertionError("no receive buffer has grown to between 3 and 8 MB")


def trial(c, is_drained):
    link = used_connection(c)
    reply = bulk(link, ITEMS)
    if is_drained:
        c.signal("a1", signal.SIGTERM)
    began, length, read, stayed = time.time(), int(reply.getheader("Content-Length")), 0, 0
    while part := reply.read(4096):
        read += len(part)
        if time.time() < began + SLOW_SECONDS:
            time.sleep(len(part) / BYTES_A_SECOND)
            stayed = time.time() - began if c.pid("a1") else stayed
    return read < length and f"the gateway left after {stayed:.0f} s, and the answer broke off after {read} of {length} bytes"


def body(c):
    c.must("PUT", "/shop")
    assert not trial(c, False), "the control failed"
    return trial(c, True)


Cluster(26070).attack(body)
