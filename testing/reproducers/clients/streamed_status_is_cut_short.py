#!/usr/bin/env python3
"""A status that there is no memory for ends its `shards` early, as a well-formed 200, if a later status has none.

Promised (docs/overload.md): it "is sent all the same, and whole".
Cause: `batches_of_shards` in `http/observe/cluster.rs` goes on in the newest status, and takes the end of that for its own.
A status that is gathered while the gateway has no fresh watermark has no shards at all.
Control: the same pause and the same other request, with no fault.
"""
import socket
from rig import *


def body(c):
    def shards_beside(event):
        link = http.client.HTTPConnection(host, int(port), timeout=30)
        link.request("GET", "/_epochal/status")
        reply = link.getresponse()
        text = reply.read(1000)
        event()
        return len(json.loads(text + reply.read())["shards"]), reply.chunked

    def look():
        say(f"  another client's status has {len(c.status()['shards'])} shards")

    def look_during_a_pause():
        for name in ("b1", "c1"):
            c.signal(name, signal.SIGSTOP)
        time.sleep(0.5)
        look()
        for name in ("b1", "c1"):
            c.signal(name, signal.SIGCONT)

    host, port = c.nodes()["a1"]["url"].split("//")[1].split(":")
    for number in range(120):
        c.must("PUT", f"/{number}{'x' * 240}?timeout=30s", {})
    every, unread = max(len(c.status()["shards"]) for _ in range(3)), []
    while not shards_beside(lambda: None)[1]:
        assert len(unread) < 100, "the gateway never ran short of memory"
        unread.append(socket.create_connection((host, port)))
        unread[-1].sendall(b"GET /_epochal/status HTTP/1.1\r\nHost: epochal\r\n\r\n")
        unread[-1].recv(1)
    assert shards_beside(look) == (every, True), "the control failed"
    if (got := shards_beside(look_during_a_pause)[0]) < every:
        return f"a status that was gathered before any fault lists {got} of {every} shards"


Cluster(21900, "--memory", "1G").attack(body)
