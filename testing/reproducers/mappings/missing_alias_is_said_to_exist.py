#!/usr/bin/env python3
"""`HEAD /_alias/present,missing`, which is `exists_alias` of a list, says 200. OpenSearch 3.9 says 404, as it does for the `GET`.

Promised: docs/switching.md: "Your application keeps its client and its requests"; compatibility.md lists no such difference.
Cause: crates/api/src/manage/aliases.rs, `list`, gives a 404 only if nothing at all was found.
Control: each name alone.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)
    c.must("PUT", "/shop", {"aliases": {"present": {}}})
    status = lambda names, method="HEAD": c.ask(method, f"/_alias/{names}")[0]
    assert (status("present"), status("missing")) == (200, 404), "the control failed"
    if (both := (status("present,missing"), status("present,missing", "GET"))) != (404, 404):
        return f"HEAD and GET give {both}"


Cluster(22400, "--memory", "1G").attack(body)
