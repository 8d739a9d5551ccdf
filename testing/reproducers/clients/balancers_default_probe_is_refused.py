#!/usr/bin/env python3
"""HAProxy's `option httpchk /_epochal/ready` asks with OPTIONS, which is its default, and takes a 400 for a dead server. Every
sound gateway gives that a 400. So does `OPTIONS /`, the check of a bare `option httpchk`, which OpenSearch 3.9 answers with 200.

docs/deploying.md advises "a load balancer that checks `/_epochal/ready`", and names no method. Control: GET and HEAD.
"""
import socket

from rig import *


def probe(c, method, path):
    with socket.create_connection(("127.0.0.1", c.port), 10) as link:
        link.sendall(f"{method} {path} HTTP/1.0\r\n\r\n".encode())
        return int(link.makefile("rb").readline().split()[1])


def attack(c):
    assert until(lambda: probe(c, "GET", "/_epochal/ready") == probe(c, "HEAD", "/_epochal/ready") == 200, 20)
    statuses = {path: probe(c, "OPTIONS", path) for path in ("/_epochal/ready", "/")}
    return max(statuses.values()) >= 400 and f"OPTIONS gives {statuses}"


Cluster(15600, "--memory", "1G").attack(attack)
