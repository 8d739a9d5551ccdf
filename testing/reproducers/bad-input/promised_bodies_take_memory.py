#!/usr/bin/env python3
"""Uploads that promise a large body, and send one byte of it, take the memory of other requests.

Promised: clients' connections have an eighth of the budget, and their bodies a sixteenth (docs/overload.md).

A body was charged for as its bytes came, but room for all of its declared length was allocated at once. A node of 2G uses
huge pages, so the first byte took 2 MB.
"""
import resource, socket
from rig import *

SHARES, UPLOADS = 288 << 20, 2300


def body(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    head = b"POST /shop/_bulk?timeout=1m HTTP/1.1\r\nHost: localhost\r\nContent-Length: 40000000\r\n\r\n{"
    before = most = cluster.memory("a1")
    uploads = [socket.create_connection(("127.0.0.1", cluster.port)) for _ in range(UPLOADS)]
    for upload in uploads:
        upload.sendall(head)
    for _ in range(300):
        most = max(most, cluster.memory("a1"))
        time.sleep(0.01)
    say(f"a1 went from {before >> 20} MB to {most >> 20} MB")
    return most - before > SHARES and f"{UPLOADS} bytes of bodies took {most - before >> 20} MB"


Cluster(27580, "--memory", "2G").attack(body)
