#!/usr/bin/env python3
"""At cluster version 6, a scroll whose search is over some 48 KB gets a 414 if its id is sent in the URL.

Promised (117, api.md): the JavaScript client works unchanged, and the search of a scroll may have 2 MB.
Cause: the coordinator of version 6 cannot keep the search, so the id holds it.
Control: the same id in a body.
"""
from rig import *


def scroll(c, size):
    """The id of a scroll whose search has about so many bytes."""
    search = {"size": 1, "query": {"ids": {"values": ["1"] + [f"{n:0400}" for n in range(size // 403)]}}}
    return c.must("POST", "/shop/_search?scroll=10m&timeout=60s", search)["_scroll_id"]


def fill(c):
    assert until(c.takes_writes, 90)
    c.must("PUT", "/shop/_doc/1?timeout=60s", {"n": 1})


def judge(c):
    id = scroll(c, 60_000)
    c.must("POST", "/_search/scroll?timeout=60s", {"scroll_id": id})
    status, _ = c.ask("GET", f"/_search/scroll/{id}?timeout=60s")
    return status != 200 and f"the id has {len(id)} bytes, and in a URL it got {status or 'a reset'}"


def body(c):
    fill(c)
    return judge(c)


if __name__ == "__main__":
    os.environ["EPOCHAL_MAX_VERSION"] = "6"
    Cluster(25200, "--memory", "1G").attack(body)
