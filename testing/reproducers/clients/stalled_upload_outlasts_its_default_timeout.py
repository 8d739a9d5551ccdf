#!/usr/bin/env python3
"""A body that stalls or trickles must still get its 503, though a steady one does not use up its default `timeout`.

Promised (docs/api.md, Endpoints): the default stands still only while a body arrives at 10 KB a second or more, and a `timeout` that is given covers the upload.
Trigger: a burst that would pay for 100 s and then silence; 1 KB a second; and a steady body with `timeout=3s`. Each would take a minute or more.
"""
import select
import socket
from concurrent.futures import ThreadPoolExecutor

from rig import *


def body(c):
    def status(options, burst, each_tenth):
        """That of an answer which comes within 20 s."""
        host, port = c.nodes()["a1"]["url"].split("//")[1].split(":")
        with socket.create_connection((host, int(port)), timeout=30) as link:
            head = f"POST /shop/_bulk{options} HTTP/1.1\r\nHost: {host}\r\nContent-Type: application/json\r\nContent-Length: 3000000\r\n\r\n"
            link.sendall(head.encode() + b" " * burst)
            for _ in range(200):
                if select.select([link], [], [], 0.1)[0]:
                    return int(link.recv(12)[9:])
                link.sendall(b" " * each_tenth)
        return None

    with ThreadPoolExecutor(3) as pool:
        found = list(pool.map(status, ["", "", "?timeout=3s"], [1_000_000, 0, 0], [0, 100, 5000]))
    return found != [503] * 3 and f"the stalled, the trickling and the steady body got {found}"


Cluster(12690).attack(body)
