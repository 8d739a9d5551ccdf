#!/usr/bin/env python3
"""A client that steadily reads a large answer at 25 KB a second loses its connection, and gets only a part of the answer.

Promise: only "a client that reads nothing of its answer for 30 seconds, or keeps below 10 KB a second, loses its connection"
(docs/api.md). bb576157 gave it the whole answer.
Cause: `Impatient` (crates/http/src/impatient.rs) gives time back only for writes that succeed. The kernel wakes a writer once a third
of the socket's buffer is free, and that buffer grows to 4 MB. So no write is tried for over 30 s, though the client reads all the time.
Control: a client that reads at 100 KB a second gets all of it.
"""
from concurrent.futures import ThreadPoolExecutor
from plain_sockets import *
from rig import *


def missing_bytes(cluster, bytes_a_second):
    """Reads at that pace for 40 s, and then the rest at once."""
    link = Link(cluster)
    link.send(request("GET", "/shop/_source/big?timeout=5m"))
    assert b" 200 " in link.file.readline()
    left, began = int(http.client.parse_headers(link.file)["Content-Length"]), time.time()
    try:
        for tenth in range(400):
            time.sleep(max(0, began + tenth / 10 - time.time()))
            left -= len(link.file.read(bytes_a_second // 10))
        left -= len(link.file.read(left))
    except ConnectionError:
        pass
    say(f"at {bytes_a_second} bytes a second, {left} are missing")
    return left


def body(cluster):
    cluster.must("PUT", "/shop?timeout=30s", {"mappings": {"dynamic": False}})
    cluster.must("PUT", "/shop/_doc/big?timeout=30s", {"text": "x" * 9_000_000})
    with ThreadPoolExecutor() as pool:
        control, slow = pool.map(lambda pace: missing_bytes(cluster, pace), [100_000, 25_000])
    assert not control, "the control failed"
    return slow and f"a client that read 25 KB a second was cut off, with {slow} bytes to go"


Cluster(18800, "--memory", "2G").attack(body)
