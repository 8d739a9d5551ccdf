#!/usr/bin/env python3
"""A gateway that is taking a bulk of nearly 100 MB answers it, or another request, after its `timeout`.

Promised (contract, Failures): a running gateway answers every request within its `timeout`.
The bulk is sent by a thread of its own, so the client's copying is not counted. The other request is a read that waits for an
epoch which never comes. The nodes share two cores.
Control: the same reads without a bulk.
"""
import socket
from bystanders import *

SLACK, READ_TIMEOUT = 0.1, 0.2
BULKS = {"long": b'{"index":{}}\n{"title":"' + b"oak table " * 100 + b'"}\n', "short": b'{"index":{}}\n{"title":"' + b"oak " * 20 + b'"}\n'}


def lateness_of_bulk(cluster, body, seconds):
    def send():
        try:
            link.sendall(body)
        except OSError:
            pass  # It may be refused before all of it has been sent.

    with socket.create_connection(cluster.addresses["a1"].split(":"), timeout=60) as link:
        began = time.time()
        link.sendall(f"POST /shop/_bulk?timeout={int(1000 * seconds)}ms HTTP/1.1\r\nContent-Length: {len(body)}\r\n\r\n".encode())
        threading.Thread(target=send, daemon=True).start()
        return link.recv(12)[-3:].decode(), time.time() - began - seconds


def attack(cluster):
    os.sched_setaffinity(0, CORES[2:] or CORES)
    reader = lambda: Bystander(cluster, "GET", f"/canary/_count?min_epoch=999999999&timeout={int(1000 * READ_TIMEOUT)}ms")
    cluster.must("PUT", "/shop", {"mappings": {"properties": {"title": {"type": "text"}}}})
    with reader() as reads:
        time.sleep(1)
    assert reads.longest < READ_TIMEOUT + SLACK, "the control was late"
    latest = 0
    for name, item in BULKS.items():
        for seconds in (0.3, 0.6, 1, 2, 4):
            body = item * (99_000_000 // len(item))
            with reader() as reads:
                status, late = lateness_of_bulk(cluster, body, seconds)
                assert until(cluster.takes_writes, 120)
            say(f"{name} items, {seconds} s: {status}, late by {late:.3f} s; reads were late by {reads.longest - READ_TIMEOUT:.3f} s")
            latest = max(latest, late, reads.longest - READ_TIMEOUT)
    return latest > SLACK and f"an answer came {latest:.2f} s after its timeout"


CORES = sorted(os.sched_getaffinity(0))
use_few_cores(2)
Guarded(19320, memory="8G", kill_mb=8192).attack(attack)
