#!/usr/bin/env python3
"""With `suggestCompression`, JavaScript's `exists` and `existsSource` throw "unexpected end of file" for a document of over 1 KB.

Promised (117): docs/compatibility.md: that client works unchanged, "with compression on".
Cause: `respond` in crates/http/src/server.rs compresses the answer to a HEAD, whose body hyper then leaves out. The client
sees `Content-Encoding: gzip`, and inflates no bytes. Against OpenSearch 3.9, the same calls give true.
Control: a small document. This script sends that client's header, and needs no Node.js.
"""
from rig import *


def body(c):
    def encoding(path):
        link = http.client.HTTPConnection(c.nodes()["a1"]["url"].split("//")[1], timeout=30)
        link.request("HEAD", path, headers={"Accept-Encoding": "gzip,deflate"})
        reply = link.getresponse()
        assert reply.status == 200, reply.status
        return reply.getheader("Content-Encoding")

    c.must("PUT", "/shop/_doc/small?timeout=60s", {"title": "oak"})
    c.must("PUT", "/shop/_doc/large?timeout=60s", {"title": "oak " * 500})
    assert not encoding("/shop/_doc/small"), "the control failed"
    if wrong := list(filter(encoding, ["/shop/_doc/large", "/shop/_source/large"])):
        return f"an answer without a body is said to be gzip: HEAD of {wrong}"


Cluster(13020, "--memory", "1G").attack(body)
