#!/usr/bin/env python3
"""With the header `Via: HTTP/1.1 proxy`, `DELETE /shop#old` still deletes `shop`. And a header can get a sound URL a 400.

Promised: a URL with a bare `#` gets a 400 (docs/api.md).
Cause: crates/http/src/fragments.rs takes the last ` HTTP/1.` of a head for that of its first line.
Control: the same requests without the headers.
"""
from plain_sockets import *
from rig import *


def status_of(c, method, path, **headers):
    link = Link(c)
    link.send(request(method, path, **headers))
    return link.answer()[0]


def body(c):
    c.must("PUT", "/shop/_doc/1?timeout=30s", {"price": 1})
    assert [status_of(c, "GET", "/shop/_doc/1"), status_of(c, "DELETE", "/shop#old")] == [200, 400], "the control failed"
    get = status_of(c, "GET", "/shop/_doc/1", X_Opaque_Id="GET /page#top HTTP/1.1")
    delete = status_of(c, "DELETE", "/shop#old", Via="HTTP/1.1 proxy")
    after = status_of(c, "GET", "/shop/_doc/1")
    return (get, delete, after) != (200, 400, 200) and f"the get got a {get}, the delete a {delete}, and the next get a {after}"


Cluster(10100, "--memory", "1G").attack(body)
